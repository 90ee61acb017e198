# Copies for standbys and promotions filled disks

Topic: Full disks

Found by models that tested the standbys and the libraries of 0.5.0, on real nodes with small disks.

| how it showed | cause | fix |
|---|---|---|
| A zone was split off in the gap. The promotion filled the host's disk, and the host's own claims got 429, also after a restart | The fork copied the whole group with no check, and waited out the full disk in the store that all groups share | The entry waits until the copy has room and is made. `status` says so |
| After a recovery at the site, 4 to 11% of the host's enqueues got 507 | The keeper set its copy aside until the disk was low, every two seconds | The size is reserved first. A failure rests, and the standby stays `stopped` |
| Each interrupted transfer set the same copy aside again | Nothing remembered the last one | `HostedCopy` does |
| During a cut, a site refused enqueues though its backlog did not grow | The snapshot for the standby kept all deleted rows, and was closed only on a low disk | It is closed well before that |
| A site with low disks gave no snapshot, and the standby was `behind` without a cause | The same rule | It gives one while that costs little. Otherwise the standby is `stopped`, and names the disk |

[The design](../decisions/room-for-copies.md) has the rule and its cost. A promoted group whose host lacks room for the fork now waits for an operator to free some.

**Tests.** `UnluckyPromotionScenariosTest.keepersWithoutRoomForASplitInTheGapSaySoAndWaitForIt`, which was the expected failure, `RocksStoreTest.aCopyThatWouldNotFitWritesNothingUntilItDoes`, `CopyRoomTest`, and three cases on room in `StandbyScenariosTest`.
