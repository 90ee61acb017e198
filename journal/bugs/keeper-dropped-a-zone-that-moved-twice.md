# A keeper dropped a zone that had moved twice

Topic: Full disks

Found by a model that tested [the keeper's wait at a split](keeper-without-maps-dropped-a-zone.md), on real nodes.

**How it showed.** While the uplink was cut, two zones moved to a new group, and one of them moved on. The keeper had ample room and every map. It forked the first group, and began to copy the second over the uplink. The site was lost meanwhile, and `standby promote` found no copy of a zone that the standby had held before the cut.

**Cause.** The gate waits only for forks that the keeper has noted as due, and it noted them at a new map or every 200 ms. A copy that had just been forked pulled its own split sooner, passed the gate, and purged the zone.

**Fix.** They are also noted as soon as a fork begins to run. Noting them in the gate itself would date the second child by the entries that came with its split, and so understate its lag.

**Test.** `StandbyScenariosTest.aChildsOwnSplitInTheGapIsRepeatedOnItsCopy`. That class's cluster now allows two splits.
