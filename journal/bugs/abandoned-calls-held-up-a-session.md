# Abandoned calls held up a Java session for minutes

Topic: The Java client

Found by a model testing the clients, before any release had it.

**How it showed.** A producer pipelined 2,000 enqueues with a deadline of 2 s, and its network was away for 3 s. The session's next enqueue got through 70 s after the network was back.

**Cause.** The client resolves each abandoned operation, and did so only from the head of the session's line. The next in line also slept out a pause, since nothing woke it.

**Fix.** Where the cluster knows `after_applied`, that field keeps the order, so the resolves go out side by side, but only if all that is ahead has been given up too. Without that condition, a model testing the fix saw an enqueue expire that still waited for disk space. For a cluster of an earlier release they still go one at a time, but each wakes the next.

**Cost.** None.

**Tests.** `SessionOrderTest.operationsThatWereGivenUpAreResolvedSideBySideWhereTheClusterKeepsTheirOrder` and `elsewhereEachIsResolvedAsSoonAsTheOneBeforeItIs`.
