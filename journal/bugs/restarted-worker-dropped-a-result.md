# A Worker that had restarted dropped its result after a recovery

Topic: Workers

Found by a model that followed up earlier testers' leads.

**How it showed.** A worker restarted in a task, and its handler returned while the group was down. After `recover` and `resume`, the same process ran the handler again. Java and Python did the same.

**Cause.** A count of openings above 1 may hide another process's, since a restore takes the count back. So the worker forgot all about the task, and inherited it anew.

**Fix.** It keeps the outcome, and reports it under the new token. The tester suggested doing so at once, since a report moves no robot. But it frees the task's locks, at which a spare may be moving, so it waits out the lease as the handler would have.

**Cost.** That wait stays. A `stop` during it returns false, since a result is unreported. The test of that wait in `test_worker.py` expected true, and was changed.

**Tests.** `WorkerDoubtsTest.itsResultIsReportedAfterThatWaitAndItsHandlerDoesNotRunAgain`, and its twin in `test_worker.py`.
