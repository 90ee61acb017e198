# A node that a restore left out took groups' only copies

Topic: Backups, founding and recovery

Found by a model testing the operator's tools.

**How it showed.** With one replica, only one of two nodes was restored, and then drained. Its groups moved to the other, whose own groups waited
for a restore. That needs an empty data directory, so the node ended with two: one with the moved groups, and one with the restored ones. Nothing joins them.

**Cause.** [Arrivals were held back](moves-to-a-wrong-path.md) only for missing data of founded groups. A group that waits for a restore is not founded.

**Fix.** In a restored cluster with one replica, every empty seat holds them back. With more replicas nothing changes: the emptied node
is sent the moved groups again, and a group that waits should not stop the repair of others.

`restore` still accepts a node whose `founded.toml` lists some groups. That file keeps a group that has moved away again, so a refusal would be for good.

**Cost.** Such a move waits until the node is restored, or its groups are started empty. `viewq status`, the waiting command and the node's log say why.

**Test.** `BackupTest.aHostThatWasSkippedTakesNoGroupsOnlyCopyUntilItIsRestored`.
