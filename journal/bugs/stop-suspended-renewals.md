# A stop suspended a Worker's renewals and reports

Topic: Workers

Found by a model testing the clients.

**How it showed.** With 8 tasks of 200 KB over 1 Mbit/s, `stop(5)` reported none of the tasks that had finished, so the next start ran them again. With a lease of 10 s, handlers were halted within their grace period. All three Workers did this, as in 0.3.0.

**Cause.** `stop` aborts the waiting claim. The loop took every aborted call for a doubt about what it holds, and then made no call until it had read all its tasks with their payloads.

**Fix.** An aborted claim has taken nothing, so it causes no read. The other doubts still need one, but renewals now go on beside it, since they change nothing that it must tell. Reports and claims still wait, since they do.

**Test.** `BusyWorkerTest` and `test_busy_worker.py` for the renewals, and with `test_worker.py` for the stop.
