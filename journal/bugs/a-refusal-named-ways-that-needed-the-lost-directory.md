# A refusal named ways that needed the lost directory

Topic: Backups, founding and recovery

Found by a model that tested [the refusal to empty a promoted group](recover-passed-over-a-promotions-old-data.md) on real processes, with the directory at the host. `recover` refused, and named `standby promote` and `standby remove`. The promotion got no answer from the directory and named `cluster show`, which named `recover`.

**Cause.** The refusal comes before the directory's recovery, and took it for granted that the directory serves.

**Fix.** If it does not, the refusal names `viewq cluster recover` first. That costs nothing.

**Test.** `LostHostTest.aHostThatHadTheDirectoryIsToldToRecoverThatFirst`.
