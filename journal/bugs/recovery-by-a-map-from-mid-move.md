# A recovery emptied a group that had moved away

Topic: Backups, founding and recovery

Found by a model testing the operator's tools.

**How it showed.** With one replica, nodes were added, and nobody ran `cluster wait`. A first node's host was lost, and installed again from the present `site` while the others were off.
`recover --start-empty` also started a group empty that now lived elsewhere, and its intact copy was set aside on its return. So did `POST /v1/node/recover`.

**Cause.** The maps in `site` show a move as it began, until another command runs. The recovery went by the group's old nodes, and only listed the new ones as absent.

**Fix.** Such a map does tell where each group was going. `viewq recover` starts no group empty until a majority of those nodes answers too. If the move is over, they bring the newer map.

`POST /v1/node/recover` starts nothing empty at a node that has such a group, unless the request names its groups, as the command does once it has asked. Otherwise the directory went on from the old map, which then outranked the newer one.

**Tried.** Having the node call those nodes itself, and give them 5 s to report their groups. A reviewing model showed that replicas which wait for a majority never report, so no margin would do.

**Cost.** To give up a group in the middle of a move, its new nodes must run as well, if only on empty disks.
A plain request that named a moving group, and a map from before the change, were [closed later](../decisions/old-files-found-nothing.md).

**Tests.** `RecoverCommandTest.startsNoGroupEmptyThatMayHaveMovedToSilentNodes` and `NodeTest.aSeedFromMidMoveStartsNoGroupEmptyThatHasMoved`.
