# The directory could have two histories in one era

Topic: Backups, founding and recovery

Known by reading since [eras were granted](../decisions/promotion-and-its-fence.md), and now reproduced in the simulator by a model.

**How it showed.** A recovery's candidate collects promises from a group's real disks, and is paused. The real disks go on in its era. They are lost again, and the candidate wakes and begins that era too.
With the directory's rules given to a group of tasks, both served in era 1800000011. By the code, a replica sets its history aside only before a later era, so neither side would have kept a copy.

**Cause.** A flush that must pass a recovery's promise takes an era of its own. That rule was tied to the directory's grants, and the directory has nobody to ask.

**Fix.** It needs nobody: the era after the promised one will do. In the same trial the real disks then served in 1800000012. Either way the group waited when they returned, and `recover` ended that.
Groups below level 3 need no such rule, since they are not recovered until the level has been raised.

**What stays.** Two recoveries of the directory that never hear of each other choose their eras by the clock. They share one only if they fall in the same second, or if both clocks are behind the last era.

**Cost.** None in an ordinary flush. An era is only a number in an epoch, so 0.5.0 follows it.

**Test.** `DirectoryErasTest`.
