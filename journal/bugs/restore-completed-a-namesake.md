# After a restore, a Worker completed an earlier task of the same id

Topic: Backups, founding and recovery

Found by a model testing the clients.

**How it showed.** A backup had an order for bin A as held. It was cancelled, and enqueued again for bin B. After the restore, the Worker that was at bin B completed the task for bin A.

**Cause.** A restore changes tokens, so the Worker recognised its tasks by id and attempt.

**Fix.** It compares `enqueued_at` too.

**Test.** `WorkerDoubtsTest` and `test_worker.py`.
