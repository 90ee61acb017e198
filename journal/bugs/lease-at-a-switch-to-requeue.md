# A switch to requeue can take a waiting holder's task

Topic: Leases, sessions and time

Found by a model testing the rule that keeps a waiting holder's lease. It has since been [closed](../decisions/holders-that-wait.md).

**How it shows.** A low disk refuses a holder's `complete`, which is sent again each second. A tenth of a second before the lease ends, the queue is set to `requeue`. The task becomes ready, and the next try gets 409.

**Cause.** `WaitingHolders` prolongs a lease only if the queue requeues at the time of the try.

**Why it is open.** Prolonging leases in every queue would hide overdue tasks while a disk is low. Ending no lease in the 10 s after a switch would work, but needs that time in each queue's stored row. It has not been tried.

**Test.** `EntryLimitsTest.aWaitingHolderKeepsItsTaskIfItsQueueBeginsToRequeueBeforeTheNextTry` is expected to fail.
