# A backup failed on a slow link

Topic: Backups, founding and recovery

Found by a model testing the operator's tools.

**How it showed.** At 2 Mbit/s, `viewq backup` called a healthy node silent.

**Cause.** Each chunk of 1 MiB had 15 s in all, and four share the link. The node made the same mistake: a cursor lasted 30 s, counted from before
its chunk was sent.

**Fix.** The command counts the 15 s from the last byte. A cursor lasts five minutes, but after 30 s gives way to a backup that finds no room.
The other commands' timeouts for a node's pages end with the answer's head.

**Cost.** An abandoned backup keeps its snapshots for five minutes.

**Tests.** `DownloadTest.aChunkMayTakeLongWhileItsBytesKeepComing` and `BackupPagesTest`.
