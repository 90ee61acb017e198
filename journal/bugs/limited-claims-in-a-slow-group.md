# At level 1, a slow group never served a limited token's claim by id

Topic: Tokens and certificates

Found by a model reviewing [the fix for moving tasks](limited-token-and-a-moving-task.md), which caused it. With syncs of 1.6 s, such claims got only 504.

**Cause.** A limited request expired 1.5 s after the last entry that its node had applied, since a move that it had not heard of could begin by then. In a slow group that time has passed before the request is sent.

**Fix.** A node whose last entry took over 750 ms first logs an expired copy of the request, as a reservation. No move that is announced behind it begins within 8 s of it, so limited requests may take that long.
Nobody reserves while a move is waiting. A replica that has missed entries assumes a reservation among them before it sends a move.
A longer notice for all was rejected, as every move would outlast its request.

On three nodes, the claims took 6.5 s at 1.6 s a sync, and 7.8 s at 2.6 s, each with one retry. Moves took 6.4 and 10.5 s.

A notice had been lengthened from 4 to 8 s for the sake of slow disks, and `LimitedQueuesTest` with it. Now only a slow group's is that long, and the test demands 4 s again.
A replica that has just started may have missed a long one. So it refuses at once what it would refuse anyway, but its other limited requests by id still wait until 8 s after its checkpoint.

**Cost.** Only at level 1, with tokens. A move waits up to 8 s behind a reservation in any zone of its group, or at a replica that has just started.

**Tests.** `LimitedQueuesTest.andALimitedClaim`, and `LimitedQueuesInASlowGroupTest`, which also draws delays and restarts, and fails if notices ignore reservations.
