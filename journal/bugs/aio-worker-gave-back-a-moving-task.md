# The asyncio Worker gave a task back in mid-move

Topic: Workers

Found by a model that tested the clients and connectors.

**How it showed.** A handler drove each leg with `await asyncio.to_thread(drive)`. On a stop the task was requeued at once, and a second robot moved for the same lock for 2.9 s beside the thread. A cancel or a recall did the same, by reading.

**Cause.** The worker took the end of a cancelled coroutine for the device's halt. But cancelling an `await` does not end the thread behind it.

**Fix.** The worker follows what a handler and its tasks give to an executor. Unless the handler has returned, it keeps the task until that work has ended, or for a tenth of the lease, in which a device must halt. asyncio has no hook for this, so the loop's `run_in_executor` is wrapped.

I weighed cancelling only after a tenth of the lease, and reporting only then. Either would have made every handler that waits in asyncio, as the manual advises, miss `stop`'s 2 s.
My first version was safe, but the tester's program then exited as its thread ended, just before the report, and left the pallet locked. Python waits for such a thread as it exits, and now waits up to 2 s for the report too.

**Cost.** `stop` returns false if the thread outlasts its 2 s, as with a blocking handler. A move that an asynchronous driver has begun still has to be braked by its handler.

**Tests.** `test_aio_threads.py`.
