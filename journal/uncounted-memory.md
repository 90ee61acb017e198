# Memory that no share counted

Found by a model testing overload; the rest by reading the code for more of the kind.

| how it showed | cause | fix |
|---|---|---|
| One enqueue of 42 KB on each of 8,000 connections exhausted a heap of 720 MiB, and so did pipelined reads | A refused request is in no share, yet stayed decoded until its reply was written. That was a task, which ran only after a pass over all sockets | With 1 MiB of such requests, a thread sends their replies before it takes another (`Loop.catchUp`) |
| Idle native connections kept 160 KB each after an overload | Each had its own table of throttles, cleared only by its next write | A thread's connections share one bounded table |
| `GET /v1/node` on 15,000 connections made 22 groups fail over | Each had the ordering thread make a state of every replica | Requests share the page that is under way. Pages with a parameter, and actions, have a budget |
| By reading | A connection's table of waiting claims never shrank | It does |
| By reading | A reply of 20 bytes that waited for its reader counted as 20 | Each write that waits counts 512 bytes more |

## Cost

A request for a page may get one that was begun a moment before it arrived.

## Tests

`BoundsTest`: `refusalsAreSentWhileABurstIsStillBeingTaken` and `aBurstOfRequestsForPagesAsksTheNodeABoundedNumberOfTimes`.
`IdleConnectionsTest.anOverloadLeavesNothingInEachConnection`.
