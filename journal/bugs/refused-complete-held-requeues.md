# One completion that a low disk refused stopped its group's requeues

Topic: Leases, sessions and time

Found by a model testing the core, on real nodes.

**How it showed.** On low disks, a `complete` with a result of 200 bytes was refused and retried. A lost robot's task in another zone was not requeued for as long as that went on, even if the completion named no task.

**Cause.** The port that passes a refusal on knows nothing of claims, so it [held all of the group's requeues](../decisions/holders-that-wait.md).

**Fix.** A replica that refuses for want of space now judges the command first, behind a barrier, so that it cannot lag (`RefusedHolders`).

| the command | what waits |
|---|---|
| Names no claim that its sender may act on, or is a `resolve` of a worker without tasks | Nothing |
| Its worker has no lease that ends within 7.5 s | The group's requeues are 10 s late |
| It has such leases, in queues that requeue | The same. A logged notice leaves each 10 s, before the refusal is sent |
| The same at level 1, or with no room even for an `extend`. Or the worker holds over 256 tasks, or a batch names the tasks of several | The group's requeues, as before |

All of the worker's tasks count, since a Worker has only so many calls under way, and a `resolve` names no task. The port knows such a refusal by its text, which an older node passes on unchanged, and trusts it only within 2 s of the command's arrival.

The first version had no such 10 s. A model testing it found that a short `extend` just after the refusal undid the notice, and a second robot got the task (`aRefusedHolderKeepsItsTaskThoughAHeartbeatThenShortensItsLease`). The delay also covers a queue that begins to requeue between two tries.

**Rejected.** Holding only the leases that end after the holder's own needs no notice, but one real holder would still stop all later requeues.

**What stays.** A refusal for overload or delay still holds its whole group. A replica in that state has no time for a barrier, and many such requests are never decoded. `RequeuesTest` has the expected failure.

**Cost.** A barrier for each such refusal, and about 15 bytes and the names for each kept task every 2.5 s. The notice needs level 2.

**Tests.** In `DiskGateTest`, `aRefusedHolderKeepsAllItsOwnTasksAndOnlyDelaysOthers` and the three after it. The last is the check that had been deleted.
