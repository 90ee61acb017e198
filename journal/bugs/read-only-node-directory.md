# A node with a read-only directory followed no move after the upgrade

Topic: Moves

Found by a model testing upgrades. The revocations were found by reading the code.

**How it showed.** The build 6ff92d9 let an operator copy `cluster.map` into a read-only directory once. After the upgrade such a node
saved no newer map, so nothing moved to it or away, and a restart forgot new revocations.

**Cause.** The file had come to be [rewritten at each change](added-nodes-without-a-map.md), and a failure to do so held the whole map back.

**Fix.** The file guards against two things, and only one of them needs moves to wait.

| an outdated file could | guard |
|---|---|
| Call a group new that has served, so that it is founded again | Moves wait, as they did in that build. Revocations are saved all the same. |
| Place a group where it no longer is, so that a recovery begins it there, empty | Once any group has moved, a node that cannot write its directory takes no order to start a group empty. Later, [groups of one came to wait too](empty-start-from-a-map-without-moves.md). |

The node tries the write again each second.

**Cost.** Such a directory must be made writable for `viewq recover --start-empty`. If it is, while the node has no data and the nodes with the
newer map are off, only the recovery's list of absent nodes warns of the old file.

**Tests.** In `MapCacheTest`, `aSeedThatShowsAllFoundingsHoldsUpNoMoveAndIsRenewedOnceItCanBe` and `aSeedThatWouldAllowAFoundingHoldsUpMovesButNoRevocation`.
`NodeTest.aNodeWhoseSeedMayBeOutdatedStartsNoGroupEmpty`.
