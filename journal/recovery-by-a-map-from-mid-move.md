# A recovery emptied a group that had moved away

Found by a model testing the operator's tools.

**How it showed.** With one replica, nodes were added, and nobody ran `cluster wait`. A first node's host was lost, and installed again from the present `site` while the others were off.
`recover --start-empty` also started a group empty that now lived elsewhere, and its intact copy was set aside on its return.

**Cause.** The maps in `site` show a move as it began, until another command runs. The recovery went by the group's old nodes, and only listed the new ones as absent.

**Fix.** Such a map does tell where each group was going. `viewq recover` starts no group empty until a majority of those nodes answers too. If the move is over, they bring the newer map.

**Cost.** To give up a group in the middle of a move, its new nodes must run as well, if only on empty disks. A map from before the change shows no move, and stays a known issue.
`POST /v1/node/recover` does not make this check.

**Test.** `RecoverCommandTest.startsNoGroupEmptyThatMayHaveMovedToSilentNodes`.
