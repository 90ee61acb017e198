# A handler's thread drove on beside the task's next run

Topic: Workers

Found by a model testing the clients.

**How it showed.** An asyncio handler drove in `asyncio.to_thread`. The lease lapsed, the handler was cancelled, and a renewal succeeded before the thread's next check. That thread and the resumed run then both drove the robot.

**Cause.** All runs of a task read one state, in which a lapse can pass. Java's `Job` and the plain Python one did too.

**Fix.** Once its handler has ended, a job says `lost`, in all three Workers. That costs nothing.

**Tests.** `JobTest.aJobWhoseHandlerHasEndedStopsTheThreadsThatItLeft`, and its like in `test_worker.py`.
