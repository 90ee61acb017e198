# An old backup could not be restored where the host sets a collector

Topic: Backups, founding and recovery

Found by a model that tested what viewq assumes of its libraries. With `JAVA_TOOL_OPTIONS=-XX:+UseG1GC`, the restore of a backup from before level 2 ended in "Multiple garbage collectors selected".

**Cause.** `MigratedBackup` starts 0.4.0 in a JVM of its own, with the serial collector, and passed the environment on. The launcher, which settles such conflicts, never sees that JVM.

**Fix.** The child gets none of the three variables from which a JVM takes options. That also keeps an agent's output out of the chunks on its standard output.

**Test.** `OldBackupsTest.onAHostThatSetsACollector`.
