# After a restore with a gap, a zone had no group, for good

Topic: Backups, founding and recovery

Found by a model that tested backups and recoveries. A zone was in use when its site was added, so it stayed in a shared group. The cluster was restored from the site's backup, and the shared groups were started empty.
Every command exited with 0, and all groups served. The zone answered 503, also after a restart, a `recover` and a `zone move`.

**Cause.** A restored map begins without the kept zones, and learned them only from their owners. One that is started empty has none to report. The site's own groups still knew that the zone was not theirs, and refused it.

**Fix.** The site's groups report those zones too, for as long as the map lacks them. The directory gives each to the group that had it before the site came, which the order of the sites and the hash tell. That group then takes it from the map.
The report needs level 4, since 0.5.0 would take the reporter for the owner. A cluster that is stuck like this mends itself once it is there.

| option | verdict |
|---|---|
| Put the kept zones in the manifest and in `node.toml` | Existing backups lack them, and each node's file would have up to 10,000 names |
| Have the restore give the zones to the site | It cannot know whether another backup will fill the gap, and the zone would then have two owners |
| **Report them from both sides** | Chosen. It needs no new message or field |

**Tests.** `RestoredKeptZonesTest`, with a site within a site that reports first, and `OwnedZonesTest.aGroupSaysWhichZonesOthersHaveKeptUntilTheMapHasThem`.
