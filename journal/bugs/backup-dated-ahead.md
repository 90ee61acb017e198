# Two restores of a backup that was dated ahead shared their tokens

Topic: Backups, founding and recovery

Suspected by a model reading the code, and shown by one that tested the operator's tools.

**Cause.** A restored group begins in an era after the backup's date, which is from the clock of the machine that ran `backup`. If that was ahead, every restore until that date began in the same era, and so a later one's tokens were not above an earlier one's.

**Fix.** The date only ranks backups within one era, for hosts that are restored from different ones. The era is that of the group's first start, so its own history also outranks a later backup of the old cluster.

**Tried.** Leaving out a date that has yet to come. A host that was restored again after that date then outranked all that the group had done, as a model testing the fix showed.

**Cost.** None.

**Test.** `FrozenTest.aLaterRestoreHasALaterEraThoughTheBackupsClockWasAhead`.
`BackupTest.aRecoveryPrefersNoNewerBackupToAGroupsOwnHistory` needs a backup that outranks the history, which a date alone no longer makes. Its backup now has a later era too, and its checks are unchanged.
