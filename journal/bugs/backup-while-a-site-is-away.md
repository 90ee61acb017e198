# No backup can be made while a site is away

Topic: Backups, founding and recovery

Known from the manual, and reproduced by a model testing the operator's tools. It is still open.

**How it shows.** With one site dead or cut off, `viewq backup` exits with 4, so the other sites' tasks are not saved either.

**Cause.** A backup is of a whole cluster, and a restore makes a whole one. A backup that left a site out would restore its zones as empty.

**Why it is open.** It needs a new kind of backup, of chosen sites, and a restore that combines several.

**Test.** `SitesTest.theOtherSitesCanBeBackedUpWhileOneIsAway`, which is expected to fail.
