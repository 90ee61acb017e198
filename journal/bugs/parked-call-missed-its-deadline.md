# A call that waited for a job missed its deadline

Topic: Leases, sessions and time

**Found** by seed 31000142 of the simulator. A claim by id had no reply from its dispatcher after 4.3 s, when the node answers 504 in its place. No release had this.

**Cause.** Several operations with `where` ran in turn, and the claim was [parked](calls-that-wait-for-a-job.md) for a quarter of a second between its copies.
Each tick gives up the overdue calls in every place where a call can be, but `DeferredCalls` had been left out. So such a call was answered only if a tick happened to find it queued or in flight. Until then it went on logging copies that had expired.
The wait of a limited token's claims had been suspected, and had no part in it.

**Fix.** The tick gives up overdue calls there too, whether they are parked or resting. It already swept every other place.

**Cost.** One pass over the deferred calls at each tick.

**Test.** `SlowApplyScenariosTest.callsThatWaitForAJobKeepTheirDeadlines` fails without the fix.
