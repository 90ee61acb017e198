# The dashboard left out dependants, and called a growing queue falling

Topic: The dashboard and alerts

**Found by** a model that used the dashboard in a browser.

| how it showed | cause | fix | test in `waves.test.js` |
|---|---|---|---|
| A recall asked about 2 tasks and reported 2, but 5 were cancelled | The other 3 waited for one of those | The dialog and the outcome count such tasks | "a recall counts the tasks that wait for its own" |
| A queue grew from 1 to 500, and its badge said "falling" | The badge went only by the oldest wait | A queue that has grown by a fifth, and by five tasks, is rising | "a queue that grows as its oldest task is taken is rising" |
| A release made here read like a robot's in the history | Its session had a made-up name | The worker is named `NAME/dashboard-…` | "a wave's overdue tasks are named, and only those are released" |

The page counts dependants by following the zone's blocked tasks, and counts again before it writes. With over 2,000 of those, or after 3 s of reads, it gives only a bound. At first the listings were outside those 3 s, and a second model could then recall nothing at 1 Mbit/s.
The cluster cannot count them in the recall's step, since it reaches them in later batches. So a dependant that is enqueued after the second count is cancelled uncounted.

Tasks that left a list also left tall blank rows for 30 s, which keep a button from sliding under a finger. A blank row now stays only if a row in view would otherwise move.
`phone.test.js` has both sides.
