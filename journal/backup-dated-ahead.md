# Two restores of a backup that was dated ahead shared their tokens

Suspected by a model reading the code, and shown in a test.

**Cause.** A restored group begins in an era after the backup's date, which is from the clock of the machine that ran `backup`. If that was ahead, every restore until that date began in the same era, and so a later one's tokens were not above an earlier one's.

**Fix.** `restore` does not use a date that has yet to come. The era is then that of the group's first start.

**Cost.** If hosts are restored from different backups by mistake, one with such a date counts as the oldest.

**Test.** `FrozenTest.aLaterRestoreHasALaterEraThoughTheBackupsClockWasAhead`.
