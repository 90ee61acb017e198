# Claims that waited at one node filled the heaps of the others

Topic: Overload and memory

A model that tested the limits found it. One client sent waiting claims to one node, each on 32 queues with long names. The other two replicas ended with `OutOfMemoryError` within two minutes, often together.

Each replica remembers the claims that wait elsewhere, so that it can leave a task to the oldest (`OtherWaiters`). That table was bounded by a count for each group, 4,096 claims of up to 16 KB, and no share of the heap paid for it.

All of a node's tables now draw on one `WaitingClaimLimit`, of a sixty-fourth of the heap, and so do the names of shared queues. That class already keeps one zone from taking all. The table only steers, so what does not fit is not remembered, and those claims compete by their speed. An ordinary claim counts as about 550 bytes, so a heap of 1,400 MiB remembers about 35,000 (computed).

`OtherWaitersTest` floods eight groups, and checks that the room comes back. The script that had halted nodes ran for 205 s and halted none.
