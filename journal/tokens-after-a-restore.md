# After a restore, new tokens could be smaller than old ones, and old ones could work

Found by a model testing the operator's tools.

**How it showed.** A cluster was backed up, recovered, and then restored. The held tasks' new tokens were below those that the recovered
cluster had given out. And two clusters that were restored from one backup gave the same tokens, so each took the other's.

**Cause.** Those tokens depended on the backup alone.

**Fix.** `init --for-restore` writes its time into `node.toml`, and the tokens are dated by that. If the new cluster was made before the
backup, its id picks one of a million offsets instead, so no other cluster's token works in it.

**What stays open.** Such a standby cluster's tokens for held tasks can still be below those of a recovery or restore that came after
both its `init` and the backup. Tokens of later claims are not. Nodes are restored apart and must end with the same state, so they can use
only dates that they share. The time of each node's restore would give replicas different rows. Nor can any number that is worked out from the backup and
`node.toml` do: the old cluster's last recovery may come at any later time, and a date far ahead would put the new cluster's later claims below its held tasks. Renewing the tokens in the group's
first view would rewrite every held task in one entry, with no bound, and was weighed and not built.

**Cost.** One more key in `node.toml`.

**Tests.** In `BackupTest`, `aRestoreDatesHeldTokensByItsNewCluster` and `clustersThatAreOlderThanTheirBackupShareNoToken`, and for the
open part `aClusterThatIsOlderThanItsBackupGivesLargerTokensThanAnEarlierRestore`, which is expected to fail.
