# A switch deleted a group before a keeper had it

Topic: Backups, founding and recovery

Found by a model that tested the standbys on real processes. A site had more nodes than keepers. A node that was no keeper deleted its group as soon as that had left, and the keeper pulled it back across the uplink. The host was lost meanwhile, and the group had no copy.

**Cause.** `Switches.swap` chose keepers without a look at who had the replicas.

**Fix.** Every node with a replica becomes a former keeper as the switch begins. It keeps what it has, and begins no other copy. Two more changes were needed before the case passed on real processes:

- The promotion seated the keepers, whoever had the group. It can now be told the holders.
- The keeper went on with a snapshot from the host, at 1 Mbit/s, though the node beside it had the group. It would have waited 12 hours for the lost host. It now gives that snapshot up for the near one.

**Cost.** The site's other nodes hold their data until the keepers have it, and `cluster wait` waits for that.

**Tests.** `SwitchesTest`, `CustodyScenariosTest.aNodeThatIsNoKeeperHoldsItsGroupAfterASwitchUntilTheKeepersHaveIt` and `StandbyScenariosTest.aFirstSnapshotFromALostSiteGivesWayToAKeeperThatReturns`. The planted bugs are `switch-releases-its-leavers` and `snapshot-ignores-a-near-keeper`.
