# A promotion left out a group that was changing sides

Topic: Backups, founding and recovery

Found by a model that traced a failing seed of 0.5.0 on real processes.

## How it showed

A site was destroyed on its way home, just as its second node got a seat. The group's sequencer at the host crashed then too. The host had every task, but `promote` said that the site was serving, and `recover` could not mend the group.

## Cause

Only a sequencer reports a lineup, so the map still showed a majority at the host, and the directory reseated only groups that had lost theirs by the map.

## Fix

The command names the groups that it sees waiting. The directory takes such a group if its seats and its recruit together could have left it without a majority. The command names them only if every running node is of 0.6.0, since an older directory would refuse the change.

`PromotionsTest.aWaitingGroupIsTakenIfItsRecruitWouldCostItTheMajority` shows the rule.
