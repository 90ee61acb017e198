# Kept locks stopped claims for good, deadlocked robots and idled pallets

Topic: Halts and the task board

Found by three models, which tested limits, the state machine, and other products' faults. None of it takes a fault.

| how it showed | cause | fix, from level 4 |
|---|---|---|
| With 100,000 routes to kept docks, a claim got only 504 | Each second an alarm reopened all that was parked, and so did any task that stopped wanting the lock | The alarm checks the need and moves on. Only a more urgent task's leaving reopens |
| So did the completion that would have ended the need | It was deferred with its `next` | That `next` comes back empty |
| A robot that held a pallet waited for ever for the clearing of a kept aisle | Keeping had no bound in time | A place lapses after 30 idle seconds |
| A free pallet was kept for a pick with 275 ahead of it | The place in line was checked only at full locks, and never in the queue | It is checked at every lock, and among the queue's offers |
| One claim took 25 s to apply | It looked at up to 512 urgent tasks for each lock of each task that it passed | A search remembers what it has found, trusts a running alarm, and is deferred once its work is spent |
| A completion of 1,000 tasks could reopen 256,000 lanes (by reading) | No bound | Beyond 2,048 its `next` is empty, and timers reopen the rest |

[Bounding kept locks and wide enqueues](../decisions/bounding-searches.md) has the options and costs.

**Tests.** `KeptLocksTest`, `BoundedSearchesTest`, and `MixedRun`'s caps.
