# `backup` failed behind a balancer that spreads connections

Topic: Backups, founding and recovery

Found by a model testing the operator's tools.

**How it showed.** With no way to the nodes but such a balancer, `backup` exited with 4, and said that a cursor had been used.

**Cause.** Only the node that froze a group knows its cursors, and the copies of all groups shared a pool of connections.

**Fix.** Each group has a connection of its own. If another node answers all the same, the command asks again on a new one, which is safe since that node has used nothing up.
It also finds out whether the address leads to several nodes, and then looks for each group's replicas in the same way. A newer map no longer puts the nodes' own addresses in place of a tunnel's.

**Cost.** A handshake for each group, and up to 200 before a node that has restarted is given up.

**Test.** `DownloadTest.aGroupIsCopiedThroughABalancerThatSpreadsConnections`, which had been expected to fail.
