# A worker's read of its tasks held up its renewals

Topic: Workers

Found by a model testing the fixes of the clients. No release had the fault.

## How it showed

A worker with room to spare ran 8 tasks of 200 KB over 1 Mbit/s, with a lease of 10 s. After 50 s all 8 lapsed and were requeued, in Python and Java.
A Python worker whose `timeout_s` was shorter than that read repeated it without end, and reported nothing more.

## Cause

The [read after a claim that has waited in vain](worker-held-a-task-unawares.md) fetched every payload again, for 13 s, and the worker makes no call during that read.

## Fix

A worker that has tasks reads only their tokens, and goes on renewing meanwhile. It makes the whole read only if that shows an old token that it does not know, as after a recovery. Java has `Zone.tokensHeldBy` for this. Python's two reads no longer time out.
Reading only when nothing is held would have been simpler, but a busy worker would then never find such a task. The whole read still holds up renewals, as it always has after an unknown outcome.

## Tests

`test_busy_worker.py` and `BusyWorkerTest`.
