# An upgraded node passed a limited token's claim to a node of 0.3.0

Topic: Tokens and certificates

Found by a model testing [limited claims in a slow group](limited-claims-in-a-slow-group.md). One of three nodes ran 0.3.0, and no client used it. With syncs of 2.2 s, a token that was limited to `pick` still got tasks that were being moved to another queue.

**Cause.** At level 1 [the replica that logs a request checks it](limited-token-and-a-moving-task.md). On slow disks a replica often does not serve, so its node passed the claim or the move on, and 0.3.0 neither checks nor announces.

**Fix.** For those two kinds of request, a node that has a replica of the group passes over nodes of 0.3.0, and falls back on its own. Before, 6 such tasks were given out during 6 moves, and afterwards none during 16.

**Cost.** Those requests get 503 while only nodes of 0.3.0 serve the group.

A node without a replica passed such requests to any node. It now tries those that it knows to be upgraded first.

**Still open.** If none of those serves, it tries the rest. It cannot tell a node of 0.3.0 from one that it has not heard from, so refusing could outlast the upgrade.
And no fix is possible for a client that asks a node of 0.3.0 itself. That node logs the same entry as in a cluster of 0.3.0, applies it by the old rule and answers from its own state.
An upgraded replica that refused the entry would only diverge, and two old nodes of three commit it without that replica. Both cases end with the last node's upgrade.

**Tests.** In `RouterTest`, `aLimitedClaimByIdPassesOverANodeOfTheFirstLevel` and `alsoAtANodeWithoutAReplica`. `evenIfNoOtherServes` is expected to fail.

In one run on real nodes, a model found that the preference had no effect at a node without any replica: the token got 9 of 9 tasks. Probably that node had no link from which to learn the replicas' levels.
