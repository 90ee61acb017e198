# A group that fitted only in a small node's reserve stayed a replica short

Topic: Full disks

Known as the cost of [an earlier fix](small-disk-gave-up-too-little.md), and shown on real nodes by the model that took it up. It is fixed in part.

**How it showed.** A rebuilt node of 512 MiB copied 28 of its 32 groups, and then stood still with 147 MiB free.

**Cause.** An empty replica copied nothing while the store kept the disk low, which lasts until a quarter more than the reserve is free.

**Fix.** It copies again once 71% of the reserve has stayed free for a minute, and stops when less is. The same node then had 30 groups, with 106 MiB free.

**What stays.** Copying down to half of the reserve is what made such nodes hang before, and a node that rests there refuses large results. A group that needs more stays short.

**Cost.** Such a node may begin a copy in vain once a minute.

**Tests.** `SmallDiskScenariosTest.orOnceMostOfTheReserveHasStayedFreeForAMinute`. The one after it is expected to fail.
