# A waiting holder's overdue task got a lease that could end

Topic: Leases, sessions and time

Found by a model reading the rule that keeps a waiting holder's lease. No release had it.

**How it showed.** A task that is overdue before its queue is set to requeue should stay with its holder. If that holder's `complete` was deferred or refused for disk space and not sent again, the task was requeued 10 s later.

**Cause.** `WaitingHolders` gave every such holder a lease of 10 s, also one that had none left to lose.

**Fix.** It leaves an overdue task alone. So does the reference model.

**Test.** `EntryLimitsTest.butATaskThatWasOverdueBeforeItsQueueBeganToRequeueGetsNoLeaseThatCouldEnd`.
