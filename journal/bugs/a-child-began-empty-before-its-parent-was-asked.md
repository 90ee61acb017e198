# `recover --start-empty` gave a group up whose parent could not be asked

Topic: Backups, founding and recovery

Found by a model that read the recovery. A moved zone's group had lost all its disks, and the group that it had left lacked a majority. One of the latter's disks may be from before the split, and then has the zone's tasks. The command started the child empty all the same.

**Cause.** The plan postponed a lost child only for a parent that was about to be recovered. One without a majority is in no step of the plan.

**Fix.** It postpones the child for that parent too, and says whose nodes to start. The rule comes after the search for set-aside copies, so a child that has such a copy does not wait.

**Cost.** A child without any data stays down for as long as its parent does, even if that is only cut off.

**Test.** `RecoveryPlanTest.aChildIsNotStartedEmptyWhileItsParentLacksAMajority`.
