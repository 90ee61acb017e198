# Memory that no share counted

Topic: Overload and memory

Found by a model testing overload; the rest by reading the code for more of the kind.

| how it showed | cause | fix |
|---|---|---|
| One enqueue of 42 KB on each of 8,000 connections exhausted a heap of 720 MiB, and so did pipelined reads | A refused request is in no share, yet stayed decoded until its reply was written. That was a task, which ran only after a pass over all sockets | With 1 MiB of such requests, a thread sends their replies before it takes another (`Loop.catchUp`) |
| Idle native connections kept 160 KB each after an overload | Each had its own table of throttles, cleared only by its next write | A thread's connections share one bounded table |
| `GET /v1/node` on 15,000 connections made 22 groups fail over | Each had the ordering thread make a state of every replica | Requests share the page that is under way. Pages with a parameter, and actions, have a budget |
| By reading | Requests that wait for an apply thread, or are being passed on, counted as their encoded size. A relay's guest kept them once answered | They count as decoded, with 192 bytes for each task. The guest keeps none |
| By reading | A reply that waits to be sent counted as its encoded size, a fraction of what a long list takes | It counts 192 bytes for each entry too |
| By reading | A search held up to 1,000 entries while it asked the next group | They have a share, without which the page ends early |
| By reading | A connection's table of waiting claims never shrank | It does |
| By reading | A reply of 20 bytes that waited for its reader counted as 20 | Each write that waits counts 512 bytes more |

## Cost

A request for a page may get one that was begun a moment before it arrived. With a heap of 720 MiB, about 80 batches of
1,000 small tasks can wait for the apply threads, by that arithmetic, where 440 could.

## Tests

`BoundsTest`: `refusalsAreSentWhileABurstIsStillBeingTaken` and `aBurstOfRequestsForPagesAsksTheNodeABoundedNumberOfTimes`.
`IdleConnectionsTest.anOverloadLeavesNothingInEachConnection`, `ReplyBacklogTest`, `RouterTest.aBatchOfSmallTasksCountsAsWhatItTakesDecoded` and
`SweepTest.aPageThatCannotBeHeldWhileAnotherGroupIsAskedEndsEarly`.
