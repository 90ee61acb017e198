# A site's restore left a zone to a parent that had gone elsewhere

Topic: Backups, founding and recovery

Found by a model that tested backups and recoveries. Two zones shared a group, and were backed up. One got a group of its own, and the other took the first group to another site. The first site was lost.
`restore` exited with 0, and said that `recover` would make the child from its parent's backup. Only `--start-empty` was left, though the backup had the zone.

**Cause.** The restore filled only groups with a file of their own, and counted on the parent to repeat the split. A parent that serves elsewhere is not restored, and repeats nothing.

**Fix.** The restore makes the child itself, from the [nearest ancestor's file that owns its zones](../decisions/where-a-groups-tasks-are.md). It adds the later splits to the row of zones, and the child purges the rest as it runs.
So a full backup now also brings back a zone that has come to the site since, which needed `--start-empty`. A child that had yet to serve is still left to its parent, which forks it at once.

If no file has a group's tasks, the restore writes the others and exits with 4, where it warned and exited with 0. Refusing before it writes was rejected: there may be no better backup, and a script that goes on would then start all groups empty.

**Tests.** `SiteRestoreTest.everyZoneOfTheSiteComesFromTheFileThatHasItsTasks` takes nine histories through one loss, and replaces a test of three of them.
`aZoneThatHadMovedInIsRestoredAndALaterOneNeedsConsent` now expects exit code 4. The simulator's lost sites are filled by the same function.
