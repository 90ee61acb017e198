# Start-up misjudged a sound log, and spoiled a store that it set aside

Topic: Old, damaged and misplaced disks

Both were suspected by a model reading the code, and were then shown by tests.

| how it showed | cause | fix | test |
|---|---|---|---|
| A sound log of an earlier release was called cut short, and set aside | Its last segment ended inside a torn batch, and was smaller than the one before. That one had grown by a large batch, so its size said nothing of how large the next was prepared. | A neighbour counts only if no batch can have set its size. | `StartupTest.aSegmentOfAnEarlierReleaseMayBeSmallerThanTheOneBeforeItHasGrown` |
| A store with a damaged manifest reached `set-aside/` without the manifest's tail and its newest tables | Only after it had been opened for writing was it found that the log did not reach back. | That is now part of the read-only check, which puts the tail back. | `TornManifestTest.aLostSectorIsDamageIfTheLogDoesNotReachBackAndTheStoreIsKeptAsItWas` |

Neither costs anything, except that a cut in an earlier release's log is judged by fewer neighbours.

## Two more suspicions

**Damage to a dead blob**, which a start does not check, might stop the node at each move. It does not: a move merges from the top, so the deletion meets the key before
its value is read. `BlobFilesTest.aMoveDoesNotReadADamagedValueThatHasBeenDeleted` shows that.

**Undoing a spill on a full disk** does hold up a start, once there is more of it than the 32 MiB that may wait in memory. That is still open. The old rows could be read through their
undo records instead, with an index of them on the heap, which is what a spill is there to spare. And the group must then apply the same entry again, which needs the same space.
It goes on once there is space, with nothing lost. Expected to fail: `FullDiskTest.aGroupThatWasKilledInALargeEntryResumesOnAFullDisk`.
