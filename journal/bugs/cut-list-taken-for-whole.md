# A worker took a cut list of its tasks for the whole

Topic: Workers

Found by a model testing the fixes of the clients.

## How it showed

A worker ran 70 tasks of 250 KB. After 50 s it told two handlers that their tasks were lost, and stopped renewing them, though it still held both. Python and Java did the same.

## Cause

The list of held tasks ends at 16 MiB, and the worker ignored `held_truncated`. In 0.3.0 only an unknown outcome led to that read. [Reading after a claim that has waited in vain](worker-held-a-task-unawares.md) brought it into plain use.

## Fix

A task that a cut list leaves out is left to its renewals. The first list of a new session is the exception: a renewal would not show that another process has had the task, so the handler is halted, and the task is resumed later.

## Tests

`test_it_keeps_a_task_that_is_beyond_the_end_of_a_cut_list` in `test_worker.py`, and `WorkerDoubtsTest.aTaskBeyondTheEndOfACutListIsKept`.
