# A recovered directory never learned what it had forgotten

Topic: Backups, founding and recovery

Found by a model testing the operator's tools, for splits. The same for sites and for the level was known from the code.

**How it showed.** A zone was moved, and the directory was then recovered from older maps while the nodes that knew were away. Forty seconds after their return, the other nodes still answered 503 for the zone.
A forgotten site's zones had two owners for good, and a level that had been raised fell back.

**Cause.** Maps were compared only by version, and a recovery outranks all versions. A node that returned either took the poorer map, or kept its own for ever and told nobody.

## The rule

A node gives up no map for one that lacks something that can never be undone. It shows its map to the directory (`Change.Remind`), which merges it (`Relearning`), and it goes by its own until a version has it all.
That covers the level, added nodes, planned and open sites, splits and foundings. Whether a map lacks something is decided by the merge itself, so the node and the directory cannot disagree.

`recover` and `cluster recover` do the same with the maps under `--cluster`, before any zone's group serves. Every site is added from those files, so they know of one even if no running node does.

| choice | why |
|---|---|
| Rosters and removals are not merged | Groups report their moves themselves. A map that showed a group gone would make the old nodes delete what may be its last copy. |
| A forgotten node that was leaving comes back as draining | Otherwise it was forgotten again at once, and would have dropped replicas that the map did not yet know to be there. The random test found that. |
| A level is taken only from a node | A map from a command does not show that all nodes can work at it. |
| A child that lived on its recovered parent's nodes is split off anew | The recovery gave up those same disks, and the parent has served the zones since. Taking the child back as it was would have stopped them, and lost those writes. The new fork outranks the copy that returns, which is set aside. |
| Any other child, and any site, wins over its recovered parent | It may have served all along. The parent sets a moved zone's tasks aside. Those of a site's zone stay in its store, out of reach. |

## Until the nodes return

A number that was given to a second group could never be learned back. So the first map after a recovery marks the nodes that were not heard, and no split or site begins until each has reported, or is being removed.
The mark is a new field, and so needs level 2. Learning back works at level 1, once the directory's nodes run this release.

`recover` names the groups that it cannot ask, and recovers no zone's group without `--without-absent-groups`.

## Found in the first version

A model that reviewed the fix on real processes found these.

| what happened | now |
|---|---|
| The files gave added nodes back, but not that groups had moved there. `recover` went on from old disks without a word, and outranked groups that were whole | A group's target comes back with the nodes, and such a group needs the consent |
| An added node that returned kept a forgotten wish for its replicas. They never departed, and it served no zone | A replica takes a newly recovered group's assignment in place of its own |
| Nodes of 0.3.0 refused the reminder, so no group could be recovered | They get the revocations alone, and the rest needs the consent |
| Exit code 2, which says that nothing changed, after the directory had been recovered | Exit code 4 |

**Not closed.** If nothing that runs or is on file knows of a site, no rule can tell that cluster from one that never had it. Adding a node then can take a number of the site's, which keeps the site out.
Refusing new nodes too was left out, since replacing a dead node is the usual next step after a recovery.

**Cost.** One more option in a recovery while groups are away, and a second confirmation if the files know more than the nodes. Moves wait for absent nodes after a recovery.

**Tests.** `ForgetfulDirectoryTest` on real nodes, and `ZoneMoveTest.aDirectoryThatIsRecoveredFromBeforeAMoveRoutesToTheNewGroup`, which had been expected to fail. `RelearningTest` merges random histories.
In `MapCacheTest`, the test of a forgotten split now checks which map the node goes by, since `offer` also accepts a map in order to pass it on.
