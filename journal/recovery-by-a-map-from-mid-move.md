# A recovery emptied a group that had moved away

Found by a model testing the operator's tools.

**How it showed.** With one replica, nodes were added, and nobody ran `cluster wait`. A first node's host was lost, and installed again from the present `site` while the others were off.
`recover --start-empty` also started a group empty that now lived elsewhere, and its intact copy was set aside on its return. So did `POST /v1/node/recover`.

**Cause.** The maps in `site` show a move as it began, until another command runs. The recovery went by the group's old nodes, and only listed the new ones as absent.

**Fix.** Such a map does tell where each group was going. `viewq recover` starts no group empty until a majority of those nodes answers too. If the move is over, they bring the newer map.

The node applies the same rule (`Placement.silentHeirs`), by calling those nodes itself, so the command's check only keeps it from changing some groups and not others. Two things more were needed there:

- While one of an order's groups may be whole elsewhere, none starts empty. Otherwise the directory went on from the old map, which then outranked the newer one.
- `viewq cluster recover` can still do that. So a node counts only 5 s after it first answered, which gives it time to report the groups that it holds.

**Cost.** To give up a group in the middle of a move, its new nodes must run as well, if only on empty disks, and the recovery takes 5 s longer. A plain request must then be repeated.
Those 5 s are a margin and no proof. A map from before the change shows no move, and stays a known issue.

**Tests.** `RecoverCommandTest.startsNoGroupEmptyThatMayHaveMovedToSilentNodes` and `NodeTest.aSeedFromMidMoveStartsNoGroupEmptyUntilItsHeirAnswers`.
