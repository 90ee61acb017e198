# Claims waited for a recall that was not in their way

Found by a model testing the core. During a recall of 600,000 tasks, these waited 6 to 7 s.

| request | cause, in `RecalledOffers` | from level 2 |
|---|---|---|
| A claim for more tasks than stood ahead of the wave | It searched the wave for the rest | The search ends at the last ready task, if the counts show that only recalled ones follow |
| The `next` of a task with a dependant | All its queues were taken to get a task | Only the queues of the dependants that are unblocked |
| The `next` of a lock in 17 queues, or of 600 locks | Looking at a lane took a step, and each try began again | It looks at the claim's queues and the most urgent task, and only a cancellation takes a step |

A claim during a recall now reads up to eight tasks for each that it asks for. It still waits if more than that stand ahead of the wave, and their locks keep it from all of them.

`ClaimsDuringRecallTest` shows each under both versions.
