# `can-stop` said yes beside a slow disk, or one that had frozen while idle

Topic: Commands

Found by a model testing the [first fix](can-stop-beside-a-stalled-disk.md).

**How it showed.** One of three nodes took 2.5 s for each sync, or its disk had frozen while nothing was written. The manual's loop around
`can-stop` ended within two tries, and stopping that other node stopped every group.

**Cause.** The answer went by whether a node was stuck at that instant. A slow disk is not, in the first second of each sync, and an idle one never is.

**Fix.** `can-stop` asks each node on which the groups would depend for a checkup. The node writes and syncs one more batch of its log, an empty one
if need be, and reports trouble if that takes over a second or if it was stuck in the last 15 s. Its replicas then do not count. The nodes
that are to stop are not asked, so the sick one itself may go. `status` and `/ready` still describe the present alone.

**Cost.** One request and one sync for each such node. After any stall, a restart of its neighbours waits 15 s.

**Tests.** `NodeTest.aCheckupMakesAnIdleDiskSync` and `aStalledNodeReportsNoReplicaReady`, `SharedLogTest.aDemandedSyncIsMadeThoughNothingIsWritten`
and `AdminCommandsTest.aNodeWithASickDiskMayStopButStandsInForNoOther`.
