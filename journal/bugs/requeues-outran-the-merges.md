# Lapsed leases used up a small disk's reserve

Topic: Full disks

Found by a model testing the storage, along with [the same of cancels](cancels-outran-the-merges.md).

**How it showed.** On a full disk of 400 MiB with names of 200 bytes, claims of 1,000 were left to lapse in a queue that requeues. After a few rounds the free space touched 0, and claims got 429 from then on.

**Cause.** One timer message requeued a thousand tasks, whose index pages took about 70 MiB, just after their claim had written as much. Timers passed no gate.

**Fix.** The first attempt [stopped leases altogether](leases-waited-for-merges.md), and was undone. Now a timer message says how many tasks it may requeue, by its sender's room.
Only if it has used that up, and merges are behind, does the next wait 250 ms. So a few leases end on time on any disk, a flood never stops, and no holder waits.

In two runs of 90 s the free space never fell below 39 MiB. The former build stopped in its fifth round.

**Cost.** On a full disk a flood of such leases ends at as few as 64 a second. That holds too if only the sequencer's disk is full. With under 4 GiB of room, a flood takes more messages.
The count is a new field in version 5 of the operations.

**Test.** In `DiskGateTest`, `noMoreLeasesEndAtOnceThanHaveRoomForTheirPages` and `requeuesDoNotPauseWhileTheMergesKeepUp`.
