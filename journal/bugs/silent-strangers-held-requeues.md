# Connections that sent nothing stopped all requeues

Topic: Leases, sessions and time

Found by a model testing the replication core.

**How it showed.** One node of a secure cluster could open 1,024 files, and got 400 connections a second that sent nothing. No group of the cluster requeued a task for as long as that went on, though every new connection with a token was served.

**Cause.** A connection that lost its seat within 2 s, or its place among the handshakes, counted as a holder that had been refused, and so [held every requeue back](../decisions/holders-that-wait.md).

**Fix.** A client sends its TLS hello as soon as it has connected. So one from which nothing has been read counts as refused only if the node is late in reading, by the rule that already judged handshakes which their clients give up.

**What stays open.** Strangers that do send a hello still look like holders. Holding requeues back for only 15 s on their account, as for a silent node, would end that.
But a real herd can keep holders out for longer, and a second robot is worse than a late requeue, so that was not done.

**Tests.** `SeatsTest.connectionsThatSendNothingNeverCountAsRefused`. The one after it is expected to fail.
