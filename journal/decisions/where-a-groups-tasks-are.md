# Where a group's tasks are

Topic: Backups, founding and recovery

## Problem

A backup, a standby's copy or an old disk can be from before any split. Five commands each guessed whether a parent's state had a child's tasks, and each guess held for the one history that its test had.
Testers found lost or unreported tasks in `backup`, `restore` and `gap`, all with exit code 0.

## The rule

A group's source is its own state, else the nearest ancestor's that still owns its zones, else it is missing. `SplitLineage.sourceAmong` is the only code that says so.

| what a state tells | verdict |
|---|---|
| Nothing; ask the map | The bug. The map says what should be, and not what a disk has |
| Its whole set of zones | Exact, but a manifest lacks it, so `--check --site` would have to read every file, and nodes would send up to 10,000 names a group |
| The version of its last split | All splits of a restored cluster have version 0 |
| **How many splits its own row lists** | Chosen. A group and its ancestors split one at a time, so the count says which. Every manifest since 0.3.0 has it |

The count can mislead in one case: a recovered directory has learned a split back only after later ones, and the state is from before that. A restore compares the splits themselves, and stops then.

## What the rule does not say

It says where the tasks are, and not how old they are. A parent from before the split has the child's zones as of its own date. So a backup asks for the child all the same, unless the parent's copy is current and the child had not served when the backup began.
The first design skipped the child whenever the parent was current. Reading the recovery showed that a current parent can have lost the split.

## Who makes the child at a restore

| option | verdict |
|---|---|
| The restored parent, by repeating the split, as before | It fails if the parent lives elsewhere, and takes a second round of `recover` |
| The restore, but only if the parent is elsewhere | Two ways to one end, of which the rare one is seldom run |
| **The restore, for every child that has served** | Chosen. A new cluster's restore already finished splits in this way |

The child starts with all its ancestor's rows, and purges the others' as it runs. That is the room that a fork took too.

## Not yet on the rule

`recover` still postpones a lost child whenever its parent is about to serve with data, without asking whether that state has made the split. That errs towards waiting.
So does its [wait for a parent that lacks a majority](../bugs/a-child-began-empty-before-its-parent-was-asked.md).
