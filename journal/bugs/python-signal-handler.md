# A signal handler that used a busy Python session deadlocked

Topic: The Python client

Found by a model reading the code.

**How it showed.** A handler that gave its task back never returned if the signal came during another operation.

**Cause.** A handler runs on the thread that it interrupts, which held the session's lock.

**Fix.** The session's lock is reentrant, and [the shared state has none](python-handler-and-shared-locks.md). An operation counts as undecided while it is under way, so the handler resolves it first and the order
holds.

**Cost.** The interrupted operation may fail with `operation_aborted`.

**Test.** `SignalsTest.test_a_signal_handler_may_use_the_session_that_it_interrupts`.
