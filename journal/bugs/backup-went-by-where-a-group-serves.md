# A backup went by where a group serves, and passed without a site's groups

Topic: Backups, founding and recovery

Found by a model that tried other products' reported faults on real processes. It took only `standby switch`.

- During a switch, two backups with `--site wh07` had 13 and 14 of its 16 groups. They and `--check` exited with 0, so the nightly recipe would have deleted older ones.
- With the host lost, a full backup did not read wh07's current standby, and named only the host as missing. `--check --site wh07` exited with 0.
- While the site served at its host, `--site wh07` wrote nothing, and its `viewq_last_backup_seconds` stayed 0. That also fell to 0 at each switch.

**Cause.** `Sources.siteOf` named the site that had most of a group's seats. That was written for a zone on its way between two sites, before standbys existed. Standbys, `replace-site` and the metric all go by the group's own site.

**Fix.** A site's backup has the groups that its standby would have, by the same function, `Standbys.covers`. That keeps the old purpose: a zone on its way is in both sites' backups. The keepers hear of each backup too, so the metric outlasts a switch.

A manifest of 0.5.0 lists every missing group, only under the wrong site, and it also has each site's groups and splits. So `Manifest.gapsIn` sorts the gaps by the groups' own sites as it reads them.
The partial backups that exist now fail their check, and a host's backup that has all of a guest restores that guest.

**Cost.** A site that is cut off while a zone is on its way to it now gets exit code 4, where it got 0 without that zone. A host's backup no longer has its guest.

**Tests.** `BackupAtHostTest.aSiteThatServesAtItsHostIsBackedUpUnderItsOwnName`, and `EarlierGapsTest` for the old manifests.
