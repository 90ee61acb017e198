# A promotion removed the nodes that had the gap

Topic: Backups, founding and recovery

Found by a model that tested the operator's tools on real processes. A site's nodes were being replaced when it was cut off and promoted. They returned as removed nodes, so neither `gap` nor an undoing could read their confirmed work.

**Cause.** `GroupMoves.advance` forgot a leaving node once no group and no standby named it. It did not look at the fences.

**Fix.** A node that may have old data stays a member until the discard. `cluster remove` says so, where it used to say to delete the node's data.

**Cost.** Such a node's key is accepted until the discard, too.

**Tests.** `PromotionsTest.nodesThatWereLeavingStayMembersUntilTheirOldDataIsDiscarded` and `PromoteTest`.
