# No backup could be made while a site is away

Topic: Backups, founding and recovery

Known from the manual, and reproduced by a model testing the operator's tools.

**How it shows.** With one site dead or cut off, `viewq backup` exited with 4, so the other sites' tasks were not saved either.

**Cause.** A backup was of a whole cluster, and a restore made a whole one. A backup that left a site out would restore its zones as empty.

**Fix.** [Backups by site](../decisions/backups-by-site.md).

**Test.** `SiteBackupTest`.
