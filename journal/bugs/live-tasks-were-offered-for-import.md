# After a second restore, a moved zone's live tasks were offered for import

Topic: Backups, founding and recovery

Found by a model that tested backups and recoveries. A site had been restored before. A zone left it after the next backup, and the site was restored again.
The zone had lost nothing, but `status` said that its tasks were in no queue, and named files. The import that the manual then asks for doubled a reply, and brought a completed task back. A second promotion would do the same.

**Cause.** A group that gives a zone up saves its tasks for import if it may have served that zone after the move. It took that to be so if it had ever served after any recovery, however long before the move.

**Fix.** A recovered group serves only once the directory has answered. So it can be a second owner only if the directory had forgotten the split, which takes a recovery of the directory after the split.
Versions of the map leap at each such recovery, so the split's version tells. The files are no part of the state, so this needs no level.

That still wrote the files if the directory too was recovered after the move, and the group at some time before. So from level 4, a split records its parent's era, and a state that has served in no later one saves nothing.
The child's least era, which an adoption raises, would have needed no new field. But an adoption overlooks a parent whose era the old directory had granted just before its loss, and the only copy of that parent's tasks would then not be saved.
For the same reason the split takes only an era that the parent has reported. A restore into a new cluster reports none, so its groups still err on the side of saving until their first recovery.

**Tests.** `SiteRestoreTest.aMoveIsNeitherMadeAgainNorTakenForASecondOwner`. `FencedNodesTest` shows that a real second owner's files are still written, and `ForgottenSplitsTest.aParentIsASecondOwnerOnlyIfItHasServedInAnEraAfterTheSplit` has the rule of level 4.
