# Java producers waited for ever at one low disk

Found by a model testing the clients.

**How it showed.** Only the sequencer's disk was low. The other nodes took enqueues over HTTP, but a Java `enqueue` and `viewq enqueue` were still refused after 60 s.

**Cause.** After `DISK_FULL` the client backed off and chose the sequencer again, though a node speaks for its own disk alone.

**Fix.** It tries the other replicas first, as after `NO_QUORUM`.

**Cost.** When all disks are low, a producer sends its batch to each replica in every round.

**Test.** `FailoverTest.soIsOneWhoseDiskIsFull`.
