# An upgraded node passed a limited token's claim to a node of 0.3.0

Found by a model testing [limited claims in a slow group](limited-claims-in-a-slow-group.md). One of three nodes ran 0.3.0, and no client used it. With syncs of 2.2 s, a token that was limited to `pick` still got tasks that were being moved to another queue.

**Cause.** At level 1 [the replica that logs a request checks it](limited-token-and-a-moving-task.md). On slow disks a replica often does not serve, so its node passed the claim or the move on, and 0.3.0 neither checks nor announces.

**Fix.** For those two kinds of request, a node that has a replica of the group passes over nodes of 0.3.0, and falls back on its own. Before, 6 such tasks were given out during 6 moves, and afterwards none during 16.

**Cost.** Those requests get 503 while only nodes of 0.3.0 serve the group.

**Still open.** A client can ask a node of 0.3.0 itself. And a node without a replica still passes to any, since refusing would stop those requests until one of the group's nodes was upgraded. Both end with the last node's upgrade.

**Tests.** `RouterTest.aLimitedClaimByIdPassesOverANodeOfTheFirstLevel`, and the expected failure after it.
