# A node that a restore had left out kept an earlier release's cluster waiting

Topic: Backups, founding and recovery

Found by a model testing upgrades.

**How it showed.** An earlier release had run `init --for-restore`. After the upgrade two of three nodes were restored, which is enough in any other cluster.
No group ever served, and `status` advised `recover --start-empty`.

**Cause.** The third node had no rows, so it might have been [on a wrong path](wrong-path-after-an-upgrade.md), and vetoed every founding.

**Fix.** In such a cluster it only begins none itself. That is enough: a data group is never founded on empty disks there, and a node that has rows
either has the group's history, which then wins, or has just been restored.

**Cost.** If such a cluster has served under 0.1.0, all its nodes are on wrong paths, and one of them is restored, the groups begin from that backup. Before, that took a restore
of all of them. The waiting groups say to check the paths first.

**Tests.** `BackupTest.aNodeThatWasLeftOutOfAnEarlierReleasesClusterIsSentItsGroups`, and `NodeTest.aClusterOfAnEarlierReleaseFoundsNothingAtAnyStartOnAWrongPath` for what must still wait.
