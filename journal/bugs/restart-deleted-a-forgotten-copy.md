# A keeper's start deleted the last copy of a forgotten site

Topic: Backups, founding and recovery

Found by a model that read the code, and shown on real processes. A recovered directory had forgotten a destroyed site. Its keeper was killed while it set the only copy of 6,000 tasks aside, and deleted that at its next start.

**Cause.** `RunningCopies.recover` had a deletion of its own, for groups that the map lacked, and that passed none of the checks.

**Fix.** Such a copy is started like any other, applies its log, and meets the one guard. The rule is in [custody of copies](../decisions/custody-of-copies.md).

**Test.** `CustodyScenariosTest.aKeeperThatRestartsUnderAMapWithoutTheGroupStillSetsItsCopyAside`. The planted bug is `forgotten-copy-deleted`.
