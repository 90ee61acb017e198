# `gap --export` left an earlier export's file, and wrote files that all could read

Topic: Backups, founding and recovery

Found by models that followed the manual's drill twice, and that tested access.

## How it showed

A second loss had no missing ready task. `gap --export gap` exited with 0 and left the first loss's `ready.jsonl`, whose import revived a cancelled order. In a directory that existed, the files had mode 0644.

## Cause

Only the files that were being written were compared with what was there, and only a new directory was private.

## Fix

The command refuses a directory that has any file of an export which it would not write now. It deletes none, since a person may have edited it. Each file has mode 0600 from its first moment.

`GapTest.everyDifferenceIsAConflictAndMendingThemLeavesNone` shows both.
