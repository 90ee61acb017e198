# Waiting for merges cost robots their tasks

Topic: Leases, sessions and time

Found by a model testing [the fix for cancels](cancels-outran-the-merges.md), which had caused it.

**How it showed.** With 600 MiB left on a large disk, 23 of 40 robots had their extensions refused until their leases were over, and lost their tasks. And while only the sequencer's disk was full, no lease of its group ended.

**Cause.** That fix made holders' commands and the ending of leases wait for merges too. Leases got no grace for the wait, and only the sequencer's room counted.

**Fix.** Both parts were undone, since a task given to a second robot is worse than a stalled disk.

**Cost.** Many requeues at once could again use up a very small disk's reserve, until they were [slowed instead](requeues-outran-the-merges.md).

**Test.** In `DiskGateTest`, `everyChangeToATaskButItsHoldersWaitsForRoomForItsPages` and `leasesEndOnTimeThoughTheSequencersDiskIsFull`.
