# A recovery preferred a restored backup to a group's live history

Topic: Backups, founding and recovery

Found by a model reading the code, and then shown on real nodes.

**How it showed.** A restored cluster of three had served. Two nodes lost their disks, and one of them was restored from a backup that the
old cluster had given after the new one's founding. `viewq recover` went on from that backup, although the third node was whole and answered.
Its history was set aside, and an acknowledged task was gone. With only one disk lost, the live history won.

**Cause.** A backup's era is dated, and so is a founding's. A recovery takes the highest. `restore` did not look whether the node had served.

**Fix.** `restore` leaves out the groups that the node's `founded.toml` lists, and refuses if none is left. It does not refuse outright, because a
node that was skipped may have been sent some groups while others still wait for a restore.

A node without that file, such as one that never started or was installed anew, cannot tell. So `FlushRules` allows no recovery whose newest log is
an untouched restore while another node has the group's own history, and says so in `waiting_for`. A reviewing model got past that with a stall of 1.5 s, so such a history is remembered for 10 s (`OperatorsWord`). That covers `POST /v1/node/recover`. `viewq recover` looks for the same in its plan,
so that it changes no group unless it can recover all. Dating all backups below the cluster's founding would need no such check, but a
cluster whose clock is behind the backup would then give tokens out twice after a recovery.

**Cost.** The operator must empty the restored node before the recovery.

**Tests.** In `BackupTest`, `aGroupThatHasServedIsNotRestoredAgain` and `aRecoveryPrefersNoNewerBackupToAGroupsOwnHistory`; `OperatorsWordTest` and `BackupBesideHistoryTest`.
