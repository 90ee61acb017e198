# A backup skipped a group that served, since its parent's standby was behind

Topic: Backups, founding and recovery

Found by a model that tested the standbys. A zone moved to a third site while the standby's link was down, and its old site was then lost.
A full backup took the parent from the standby, and never asked for the zone's own group, which served. It lacked the tasks that had been confirmed there, dated the healthy site back, and exited with 0.

**Cause.** A child was copied only if its parent's frozen state had made the split. That is right for a parent that is frozen after the backup began, and standbys brought parents that are older.

**Fix.** `GroupWalk` skips a child only if it had not served when the backup began, and a current copy of an ancestor [still owns its zones](../decisions/where-a-groups-tasks-are.md). It asks for every other one.
If that fails, an ancestor's older copy stands in, with its date, and otherwise the child is named as missing. Two twins went with it:

- A recovered parent is current, and may for a moment own the zones of a child that lives. It now stands for no child that has served.
- A child that had been forked, but not yet reported as founded, was in no list if its parent was not copied. So its site passed for whole.

**Tests.** `GroupWalkTest` has 15 histories, and replaces `ContentsTest`, whose cases it keeps. `BackupAtHostTest.aZoneThatHasMovedSinceTheStandbysCopyComesFromItsOwnGroup` restores such a backup.
