# After a recovery, a worker held a task unawares

Topic: Workers

Found by a model testing the clients.

## How it showed

A recovery undid a completion, and kept the session. The worker went on with other tasks, while that one and its lock stayed its own.

## Cause

A worker read what it holds only after an unknown outcome.

## Fix

It also reads after it has lost a task, and after a claim that has waited in vain, which costs an idle worker one read in 50 s. A worker that has tasks [first reads only their tokens](read-held-up-renewals.md).
What it finds is [resumed](restored-task-ran-as-new.md).

## Tests

`test_a_stale_token_makes_it_read_what_it_holds` in `test_refused_worker.py`, and `WorkerDoubtsTest.aStaleTokenMakesItFindWhatARecoveryHasGivenBack`. The idle worker's read has no test.
