# Java producers waited for ever at one low disk

Topic: The Java client

Found by a model testing the clients.

**How it showed.** Only the sequencer's disk was low. The other nodes took enqueues over HTTP, but a Java `enqueue` and `viewq enqueue` were still refused after 60 s.

**Cause.** After `DISK_FULL` the client backed off and chose the sequencer again, though a node speaks for its own disk alone.

**Fix.** It tries the other replicas first, as after `NO_QUORUM`. A disk that is lower still refuses claims as `OVERLOADED`, so from a call's third refusal on it changes node after that too.
Python goes round the nodes anyway, but stuck in the same way behind a TCP balancer. It now takes a new connection after the third.

**Cost.** When all disks are low, a producer tries three nodes and then pauses for all three. Without that pause, a model testing the fix saw one batch take 84% of its uplink. An overload of several seconds costs some handshakes.

**Tests.** `FailoverTest.soIsOneWhoseDiskIsFull` and `oneThatStaysOverloadedIsLeft`, and `test_so_is_one_to_a_node_whose_disk_is_full` in `python/tests/test_balancers.py`.
