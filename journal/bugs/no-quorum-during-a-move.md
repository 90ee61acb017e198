# A healthy cluster answered `no_quorum` during a move

Topic: Moves

Found by a model testing replication.

**How it showed.** Three seconds after a drain, the drained node refused requests for a moment and failed its waiting claims. And with one
replica, the node to which a group was moving refused its requests for the whole copy.

**Cause.** Former neighbours hang up on each other, and the later one took that for a failure when it passed requests on. And a node gave
a request that nobody had taken to its own replica, even one that was still copying, so it never insisted at the replica that was leaving.

**Fix.** A neighbour that is parting does not count as failed. A replica without a seat is tried only after insisting at those that have one.

**Cost.** None.

**Tests.** `SuspicionsTest` and `RouterTest.aReplicaThatIsArrivingInsistsAtTheSeatedOnesFirst`.
