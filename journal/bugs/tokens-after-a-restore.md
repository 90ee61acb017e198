# Tokens after a restore

Topic: Backups, founding and recovery

Found by a model testing the operator's tools.

## The problem

A restore gives every held task a new token. An outside system that compares tokens needs it to be above all that the old cluster gave
out, also after the backup, and no other restore of that backup may give the same.

Nodes are restored apart and must end with the same rows, so offline they can use only dates that they share.

| dated by | what went wrong |
|---|---|
| The backup | Below the tokens of a later recovery, and two clusters from one backup took each other's tokens. |
| `init --for-restore`, in release 0.2.0 | A standby cluster whose `init` came before the old cluster's last recovery or restore still had lower tokens. |

The group's first view has what is needed: its era is dated by the sequencer, and already lifts the tokens of later claims.

## Options

| weighed by argument | verdict |
|---|---|
| Renew the tokens in that view | One entry would rewrite every held task, with no bound. |
| Renew 1,000 with each timer message | Bounded, but openings and reads of a worker must wait until it is done, and that needs a replicated cursor and a way to defer a read. |
| **Number them offline, and let the view add one number to all** | Chosen. The view changes three numbers in the ledger, and nothing waits. |

Adding to the backup's own tokens does not work: they can lie 2^51 apart, and the counter would leap past all eras to come. So the restore
still renumbers the held tasks, consecutively. A token is then its task's ticket, plus the lift if the ticket is in that range (`RestoredTokens`).
The order of tickets is that of tokens, so no index changes. The cluster's id adds an offset of up to half an era, for two clusters that begin in the same second.

## Cost

Two comparisons wherever a token is given or checked.

## Tests

`BackupTest` used to demand that later claims be an era above the restored tokens, since only those claims were dated by the start. It now demands that
date of the restored tokens themselves. The rest is in `QuarantineTest`, and `BackupTest.aStandbyClusterGivesLargerTokensThanOneThatWasMadeLaterAndStartedSooner` and `twoRestoresOfOneBackupShareNoToken`.
The last compares tokens within their eras, so it fails without the offset even if its two clusters begin in different seconds.
