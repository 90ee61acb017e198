# A move made other zones' requeues 15 s late

Topic: Leases, sessions and time

Found by a model testing moves and sites, on real nodes.

**How it showed.** A zone moved to another site, with no fault. A lease in an unrelated zone was then requeued 15 s late.

**Cause.** Two nodes that no longer share a group stop their heartbeats. Each kept the other's last report of waits, which went on ageing as that of a frozen node does.

**Fix.** The failure detector says when it stops watching a node, and that report ends. The tree of all nodes still covers it.
A report that is already over a second behind stays, since a dead node is also parted from once it is replaced.

**Cost.** None was seen.

**Test.** `HolderWaitsTest.aNodeThatIsNoNeighbourAnyMoreIsNotTakenForSilent` and the one after it.
