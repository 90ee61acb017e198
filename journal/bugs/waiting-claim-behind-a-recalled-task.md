# A waiting claim slept behind one recalled task

Topic: Halts and the task board

Found by a model testing the core.

During a recall, a corrected order was enqueued for a recalled task's pallet. A waiting claim was not woken, and a later one got the order.

The recalled task was still the front of the lock's lane, and a task that joined behind a front was not announced. It now is. That changes no entry, and costs a look-up among the waiting claims.

`RunningOperationsTest` shows it.

A second model found that a task which joined its lock in a run was still not announced. It is now, and `ClaimsDuringRecallTest` shows that.
