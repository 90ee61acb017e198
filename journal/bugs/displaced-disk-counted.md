# A displaced disk completed a flush, and acknowledged claims vanished

Topic: Old, damaged and misplaced disks

Found by a model testing [the fix of a wait](groups-of-three-that-waited.md), before any release had it.

**How it showed.** In a group of three, n2 served from a wrong data path, n3 crashed, and n1 lost its disk. With n2 back on its real disk the group went on from n3's log, and a second robot got a claimed pallet.

**Cause.** The fix counted a disk that only a view "not known to be stable" had displaced. That view was stable, but n3 had crashed before it heard so.

**Fix.** The full-roster flush counts disks against the last roster alone, as the releases did. At first it still counted a displaced replica that was a voter, on the word of its witness.
A model testing that showed the same loss where the wrong directory had run with a `/dev/shm` of its own, as in a container without its volume.

The disks that are left are the same whether or not the view became stable, so no rule that reads only them can serve in the one case and wait in the other.
A note beside `node.toml`, synced before another directory's first vote in each group, could tell them apart. It was not built: it would save one `viewq recover` after two faults of three disks, and a mistake in it would lose work.

**Cost.** That wait stays.

**Test.** `WrongPathScenariosTest.aDisplacedDiskDoesNotCountThoughNoSurvivorKnowsTheViewToBeStable`.
