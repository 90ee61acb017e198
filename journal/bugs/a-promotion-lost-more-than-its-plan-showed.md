# A promotion lost more than its plan showed, and kept the plan's time

Topic: Backups, founding and recovery

Found by a model that tested the standbys of 0.5.0.

## How it showed

The only keeper stopped while `promote --start-empty` asked for the site's name. The group began empty, and the command exited with 0. It printed the `COMPLETE-AT` of the copy that had not been used, so producers that sent their tasks again from that time lost all 100 earlier ones.

## Cause

The recovery planned anew, with no floor, and `--start-empty` held for every group. The times went into the map with the promotion, before anything had been kept.

## Fix

`ReseatedGroups` gets the nodes whose copies the plan showed, and the groups for which it showed nothing. It leaves out a group that would have less. A repeated command makes a new plan for the groups that have not begun, shows it, and asks again.

The map gets a time only after the group has reported a kept position no lower than the plan's. So a promotion that is finished by a second command, or by `recover`, has none. [The options](../decisions/what-a-promotion-can-know.md) are compared elsewhere.

The plan had also guessed that a parent's copy has its child's tasks. Copies and replicas now report their splits, for `SplitLineage.sourceAmong`.

`PromoteTest.aCopyThatIsLostWhileTheOperatorIsAskedIsGivenUpOnlyByAnotherPlan` and `PromotionsTest.aGroupGetsItsTimeOnlyOnceItHasKeptSomething` show it.
