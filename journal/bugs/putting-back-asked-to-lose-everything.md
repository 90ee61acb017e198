# Putting back an outranked copy needed the consent to lose every task

Topic: Backups, founding and recovery

Found by a model testing the operator's tools.

## How it showed

After the manual's steps, `viewq recover` refused, since no node had data of the directory, and offered `--start-empty` "to give up every task".
With that option every task was kept.

## Cause

The copy holds only the groups that were outranked, and the command took an empty directory for an empty group. But the directory holds no tasks, and goes on from the
newest map that any node has. `viewq cluster recover` never asked for that consent.

## Fix

The command says what becomes of the directory, and asks only for zones' groups. So if it does ask after a copy was put back, the copy lacks those groups, and their
tasks would really be given up. The manual now says so before the steps.

## Cost

None.

## Test

`RecoverCommandTest.aDirectoryWithoutDataNeedsNoConsentToLoseTasks`.
