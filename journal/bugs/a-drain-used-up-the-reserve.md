# A drain used up the reserve

Topic: Full disks

Found by a model testing the store of 0.3.0.

## How it showed

Producers enqueued until `disk_full`, and robots then only claimed and completed. Part of the way through, nearly all claims got `overloaded`, and would have until the day's events expired.
With UUIDs as ids and locks and results of 100 bytes, 8.3 of 21.4 million tasks were stuck. A recall of tasks with `reply_to` did the same.

## Cause

The reserve allowed a fixed 128 bytes for each task, and on a large disk only up to a cap. But a task's two further events and its record as a finished task repeat its id, lock and tag, and two of them its result.
Such a task is larger finished than waiting. Two smaller holes led to the same end. Large results could take the room that was meant for other tasks, and a requeue counted as slight with a reason of 4 KiB.

## Options

| option | why not |
|---|---|
| Drop the oldest events on a low disk | Readers would lose events that they were promised |
| Reserve a multiple of the tasks' size on disk | It needs no count, but payloads, which leave nothing behind, would count too |
| Take the space that finishing frees off the sum | It is freed only if the large tasks are finished first. A paused queue of them would hide the need of all others |
| Measure a sample of the tasks that 0.3.0 has stored | A sample from one zone with long ids would hold back gigabytes for as long as the group has any task |

## Fix

Each replica sums up what its unfinished tasks will leave, from the lengths of their names and a result of 128 bytes (`FinishingSpace`). The disk keeps that much beyond its reserve, without a cap. Enqueues, large results and long reasons may not use it.

The sum changes no result, so it needs no level. It has a row that 0.3.0 ignores, stamped with the last ticket and the number of tasks, so a node that has been back on 0.3.0 does not believe it.
Tasks from before the row count without their names.

At first those counted as if they had two UUIDs, and large results had to leave their room too. A model testing the fix upgraded a cluster with 1.5 million tiny tasks on 1 GiB, 94% of it free. It took no enqueue, and no completion with a result of 150 bytes, so it could not be drained at all.
Large results now have to leave only the room of tasks that this release took. A disk can still turn low with the upgrade, if it lacks 384 bytes for each task, which the changelog says.

## Cost

A disk takes fewer tasks, since it now takes only those that it can finish. One run each:

| disk and tasks | 0.3.0 took | now | free after the drain |
|---|---|---|---|
| 256 MiB; ids and locks of 200 bytes, results of 120 | About 190,000, and stuck | 80,000 | 83 MiB |
| 5.4 GiB free of 32; ids and locks of 32 bytes, results of 100 | 21.4 million, and stuck | 4.2 million | 3.3 GiB, of which 2 are the fixed reserve |
| 5.8 GiB free of 8; ids of 100 bytes with `reply_to`, recalled | 19 million, and stuck | 2.2 million | Not recorded |

Tasks that finish without a result need about half of what is kept for them. Nothing tells that at the enqueue.

## What no reserve covers

A task can be requeued any number of times, and each attempt has events. The names of workers and queues are spelled once in a block of events, and have only a fixed allowance. A disk that 0.3.0 has filled stays too full.

## Tests

`FinishingSpaceTest` drains and recalls tasks with names of 4 to 200 bytes, and compares the bytes that they leave with the sum. `FullDiskTest.theRoomForFinishingTasksIsKeptFromNewTasksAndLargeResults` shows that the disk heeds the sum, and `DiskGateTest.aLongReasonCountsLikeANewTask` covers reasons.
