# Two nodes that had missed a revocation vouched for each other

Topic: Tokens and certificates

Found by a model testing the [first fix](revoked-tokens.md).

**How it showed.** Two of five nodes were down during a revocation, and started while they reached only each other. When the cut healed,
the revoked robot got tasks in three rounds of eight. And a node that had lost its data, with no other in reach, took a revoked admin's `recover`.

**Cause.** Without the directory's answer, a node trusted its map 2 s after it had met any node. At the heal, a claim outran the newer map.
The revocations were kept in the data directory alone.

**Fix.**

- The 2 s begin only once some data group has answered a read (`Scout`). Before that the node has nothing to serve, so waiting costs nothing.
  During them it calls on that group's replicas for their maps, so the outcome does not hang on whom it happens to dial in the tree.
- A revocation also renews `cluster.map`, which outlives the data directory. A node that may not act on a newer map still saves its revocations.

A recovery begins only at a node that reaches a majority of the group, so one that is alone can recover only groups of one replica.

**What stays open.** Nodes that all missed the revocation may be a majority of a group. Behind a cut they have the files and see the network
that they would if nothing had been revoked and the directory were down. There they must serve, and must take an admin's `recover`. Only a
revocation that waited for a majority of every group could close that, and a stolen device could then not be shut out while any group was down.

**Cost.** With the directory down, a secure node serves about 2 s after its first group could. A revocation makes two more syncs on each node.

**Tests.** In `ChangingClusterTest`, `nodesThatMissedARevocationDoNotVouchForEachOther`, `aLoneNodeThatLostItsDataTakesNoRevokedAdminsWord` and
`aNodeWithNoReplicaTakesTokensOnceItReachesAnyGroup`. `aMajorityOfOneGroupThatMissedARevocationRefusesTheToken` shows the open part, and is expected to fail.
