# An asyncio `stop` did not wait in a task that a handler had started

Topic: Commands

Found by a model testing the clients.

**How it showed.** The task stopped the Worker and closed the client at once, so three handlers lost their grace period.

**Cause.** A context variable marked handlers, and each task that they start inherits it.

**Fix.** Only a handler's own task does not wait. Nothing public tells whether the handler awaits the other task, as with `gather`. So while that handler runs, `stop` returns just before the grace period ends, when the handler would be cancelled. A handler that does await it is now slower by that period.

**Test.** `test_aio_stop.py`.
