# The lease of a holder that a low disk refuses grows

Topic: Full disks

**Found** by models testing the core, beside [a wider fault](refused-holder-stopped-other-zones.md). **It stays open.**

**How it shows.** A task has a lease of 1 s in a queue that requeues. A low disk refuses its completion, and a read then shows 10 s left. That time is true: if the holder gives up, the task is requeued that late. Nothing is lost or done twice.

**Cause.** A holder that asked in time must keep its task until its next try. The [notice](refused-complete-held-requeues.md) that sees to this moves the lease's end, since a task has only one time in the index of leases.

These designs were worked out from the code. None was built.

| design | why not |
|---|---|
| Move the task in the index, but show its former end | A listing with `order=due` follows the index, so it would be out of order. That turns a delay into a wrong answer |
| Leave it in its place, and have the timers pass over it | A queue has one alarm, for its first lease. Each run would walk past all kept tasks, and a low disk may refuse every robot. With a bound on that walk, other requeues would stop again |
| Give kept tasks a second index of alarms | It would work. But every way out of a claim, a change of `on_overdue` and a split would have to keep that index right, and a mistake there gives a task to two robots |

**Test.** `DiskGateTest.aRefusalDoesNotLengthenTheLeaseThatReadsShow` is expected to fail.
