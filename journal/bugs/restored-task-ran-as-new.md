# After a restore, a worker ran a finished task as a new one

Topic: Workers

Found by a model testing the clients.

## How it showed

A backup had a task as held, which its robot then completed. After the restore the robot, which had stayed on, ran it again with `is_resumed` false.

## Cause

A worker took an unknown task that it held for one whose claim's answer was lost, unless it found it at its first opening.

## Fix

Every task that is first seen at an opening counts as begun, and [waits for its lease](successor-beside-a-cut-off-worker.md), since the backup may be from another process's time.

A recovery can undo a completion and keep the session. So a task that a read turns up also counts as begun if its token is no newer than one that a handler has had.
With several handlers, that can flag a task whose claim's answer was lost. `is_resumed` only says "may", and `stop` leaves such a task held.

## Tests

`RestoredFloorTest` in `acceptance/test_workers.py` restores a real cluster under all three workers. `WorkerDoubtsTest` and `test_worker.py` have the recovery.
