# The host's locale

Topic: Commands

Found by models testing the commands and the host.

systemd hands `/etc/locale.conf` to every unit, ssh hands on the operator's, and cron gives none. The launcher passed that to the JVM,
which passes it to native code.

| locale | what happened |
|---|---|
| A decimal comma, as in de_DE | RocksDB read the fraction that steers the emptying of blob files as 0, so a full disk never got its space back |
| Digits of its own, as in ar_SA | `%d` wrote them into `node.toml`, `founded.toml` and the hello. The node was refused, and then did not start again |
| None | The JVM could not decode its working directory, so `backup` wrote into another folder and exited with 0 |
| Latin-1 | Commands printed UTF-8 but read Latin-1, so `holder` did not find what `claim` had printed |

The launcher now sets `LC_ALL=C.UTF-8` and unsets `LANGUAGE` for every command, and `main` sets Java's default to the root locale, which
also covers `-Duser.language`. Setting only the latter would not reach native code. A working directory whose name is not UTF-8 is refused, as
arguments already were, and so is a launcher under a path with a colon, which no class path can hold.

The cost: a terminal that is not UTF-8 can no longer pass accented names, and is told so. `HostLocaleTest` runs the real launcher.
