# A busy Worker still held a recovered task unawares

Topic: Workers

Found by a model testing the clients.

**How it showed.** A recovery undid a completion. A Worker that got other work every 10 s never noticed, so the task turned overdue and kept its lock.

**Cause.** [The first fix](worker-held-a-task-unawares.md) looked only after a `stale_token` or an empty claim, and a busy robot meets neither.

**Fix.** It reads its tokens every 25 heartbeats, and at least every 50 s, whatever it does. That replaces the look after an empty claim, and costs one small read.

**Test.** `BusyWorkerTest` and `test_busy_worker.py`.
