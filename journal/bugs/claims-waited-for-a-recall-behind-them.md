# Claims waited for a recall that was not in their way

Topic: Halts and the task board

Found by a model testing the core. During a recall of 600,000 tasks, these waited 6 to 7 s.

| request | cause, in `RecalledOffers` | from level 2 |
|---|---|---|
| A claim for more tasks than stood ahead of the wave | It searched the wave for the rest | The search ends at the last ready task, if the counts show that only recalled ones follow |
| The `next` of a task with a dependant | All its queues were taken to get a task | Only the queues of the dependants that are unblocked |
| The `next` of a lock in 17 queues, or of 600 locks | Looking at a lane took a step, and each try began again | It looks at the claim's queues and the most urgent task, and only a cancellation takes a step |

A second model found two more. A queue that a completion refills had no end, and now ends behind the new task's priority. And the end was sought only among eight tasks for each that a claim asked for.
It is now sought among 1,000, but only once the claim has met a recalled task. The claim still waits if more than that stand ahead of the wave, and their locks keep it from all of them.

A `next` also passed over a queue to which the dependant of a recalled dependant replied in the same step. Such a dependant is now taken to refill every queue.

Still open: a claim waits for a wave that stands ahead, and for an update that empties its queue ahead of that queue's recall. Passing either needs an index of the spared tasks in claim order, which a recall by tag could build only by reading the whole queue.

A third model weighed these, and built none:

| way | why not |
|---|---|
| Find the wave's end by bisecting with the tag's counts | The tag's index is in the order of tickets, and claims go by priority and time. Its counts say nothing of a range of offers |
| Rank the tag's index in claim order, or let branches sum up their tags | Every stored index would need converting, and each change of priority would write more, to cure a delay |
| Pass over a queue that an update is emptying ahead of its recall | An update is not seen at once. Reads would go on showing ready tasks in a queue that a claim had just found empty |
| Give out those tasks | A task would be claimed in a queue after its recall had begun |

`ClaimsDuringRecallTest` shows each under both versions.
