# A keeper that missed a split's maps dropped the zone

Topic: Full disks

The manual admitted it as a delay: such a keeper "copies the new group anew". A model that was moving the wait for a fork's room showed in the simulator that it is a loss.

**How it showed.** The keepers got entries and no maps. A zone was split off, and the site was lost. After the promotion, the zone lacked tasks that the standby had held for seconds.

**Cause.** A keeper prepared a fork only when its map had the split. Without that it applied the entry, made no child, and purged the zone's rows.

**Fix.** The [gate before a fork's entry](../decisions/room-for-copies.md#where-a-fork-waits) reads the split from the entry. A copy waits there until its map is as new as the split, and its fork is prepared or refused. That replaces the earlier guess from the map, by which a keeper stopped pulling once a replica was prepared.
A copy that has waited becomes a replica only once it has applied the entries behind the split, which its lag had counted. The child's lag begins from before the wait.

**Cost.** While the map is missing, the whole parent's copy is `stopped`, and says why.

**Still open.** A keeper without room for the fork drops the child's rows, and has none until it has room to copy the child. Waiting would stop the parent's other zones too, for as long as the room lacks. `keepersWithoutRoomForASplitLackItsZoneWhenTheSiteIsLost` is the expected failure.

**Test.** `UnluckyPromotionScenariosTest.keepersThatMissAllMapsOfASplitStillHaveItsZoneWhenTheSiteIsLost`. The planted bug `keeper-takes-a-split-unprepared` now removes the gate's wait.
