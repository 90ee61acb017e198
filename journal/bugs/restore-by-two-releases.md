# Hosts that restored with different releases got different replicas

Topic: Backups, founding and recovery

Found by a model testing the operator's tools, before any release had it.

**How it showed.** One host ran this release's `restore`, and two that of 0.3.0. A robot's `complete` succeeded on the first replica only, which was then outvoted, and the completion was lost.

**Cause.** This release renumbers held tasks in another order. Replicas take restored states for equal if their ids are, and the id was still that of 0.3.0.

**Fix.** The id is new, so one state wins the first flush, and the other replicas copy it.

**Cost.** Those copies. The others set their own state aside, and log an error.

**Test.** `FrozenTest.noEarlierReleasesRestorePassesForTheSameState`.
