# A worker reported no completion while claims were rationed

Topic: Workers

Found by a model testing the clients.

## How it showed

On a full disk, a plain `complete` got 200, but a worker reported nothing for 17 s. It was stopped, and its next start did the finished task again.

## Cause

The worker's completion also claims the next task, so the node rationed it as a claim.

## Fix

If that completion has no answer after a second, the worker sends a plain one beside it, and gives the first up once the second has ended. The claim token lets only one apply.
Resolving the first before sending the second was rejected: a fuller disk refuses the `resolve` too, and [a holder that merely resolves loses its task](timed-out-holder-stopped-asking.md).

A plain completion also follows a 403, since a renewed token may lack one of the queues.
It costs one more write for each completion that waits over a second, and perhaps a `resolve`.

## Tests

`test_refused_worker.py` and `WorkerDoubtsTest.aCompletionWhoseClaimIsRationedIsPassedByAPlainOne`.
