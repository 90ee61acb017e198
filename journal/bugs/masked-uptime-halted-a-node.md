# An empty /proc/uptime halted the node

Topic: Leases, sessions and time

Found by a model testing the group's clock, before any release had it.

**How it showed.** With `/dev/null` mounted over `/proc/uptime`, as containers mask files, the node exited with a `NumberFormatException`.

**Cause and fix.** Only a file that could not be read counted as "no uptime". Now an empty one does too, and the wall clock measures downtime, as after a reboot.

**Cost.** None.

**Test.** `SystemClockTest.aMaskedFileGivesNoUptime`.
