# A million delays seemed to end late

Topic: Leases, sessions and time

Found by a model reading the manual: `coming-due` took 1,247 ms, though delays end within a second of their time.

## Cause

The benchmark aims every delay at one moment, but a delay counts from when its enqueue is ordered. A batch that waits 800 ms for its turn is rightly due 800 ms later.

## What was tried

Three real nodes with one group, on a busy 32-core machine, at commit `32a829b`. Eight producers enqueued a million tasks over HTTP, in batches of 1,000, and noted for each the earliest and the latest
moment at which it could be due. The queue's count of ready tasks was then read every 5 ms.

| trial | all ready, ms after the aim | slowest enqueue, ms | longest that a batch was certainly overdue, ms |
|---|---|---|---|
| 1 | 906 | 855 | 36 |
| 2 | 118 | 92 | 33 |
| 3 | 125 | 129 | 36 |

No task was ready early. The fault did not repeat, so nothing was changed. The rule `timer` of a fault run checks that delays end.
