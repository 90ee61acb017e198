# A move or a new site after a recovery kept a forgotten site out for good

Topic: Backups, founding and recovery

Left open by the model that [saved a second owner's tasks](tasks-of-a-second-owner.md).

**How it showed.** The directory was recovered to before a site was added, and no running node or file knew of the site. An operator then moved a zone, or added a site. When the site's nodes returned, they served by their own map, and its zones kept two owners.

**Cause.** The new group got the number of a forgotten one. A number is in stores, logs, sessions and cursors, so neither group can take another.

## The fix

At level 2, a recovery skips a sixteenth of the numbers that are left, which is 255 at first (`GroupNumbers`). The map shows the gap only once a group is made behind it. Forgotten groups come back into it, and backups and restores keep it.

The two histories can then meet in ways that they could not before:

| after the recovery | when the forgotten map returns |
|---|---|
| A group was split whose earlier split is forgotten | The earlier split counts first. Both sides of the later one set those zones' tasks aside, and give the zones up |
| A site was added inside or around the forgotten one | The longer name wins, as always. Any group that loses zones sets their tasks aside, also one that was never recovered |
| The same site is being added again | The one that has served wins, and the new nodes are removed |
| The same site has been opened again | The new one wins. The old nodes' groups set all their tasks aside, and serve nothing (`ReplacedSite`) |

| considered | why not |
|---|---|
| Refuse moves and sites after a recovery, until an operator says that none is forgotten | A wrong word would still leave two owners |
| Have a site that cannot be learned back always give up its zones | That stops a warehouse with its whole history, in favour of an empty second owner |
| Keep a replaced site in the map under another name | No site can be taken out, so if its nodes are gone, no backup could be made again |

**Cost.** Each recovery of the directory lowers the most groups that the cluster can have. After it, group 257 can follow group 1, and the map lists the numbers between on n999999999, which is no node. With no node at all, 0.3.0's `status` and `can-stop` could not read it, as a model testing the fix found.

**Not closed.**

- Numbers still collide at level 1, if more groups were forgotten than are skipped, or if two recoveries begin from one map and groups are made after each.
- If two forgotten sites had passed a zone between them, and only the receiving one is opened again, that zone had no owner, which was [mended later](zone-between-forgotten-sites.md).

**Tests.** `ForgetfulDirectoryTest.aSiteAndAZoneThatMovedThereComeBackThoughTheirGroupHasBeenSplitSince` and `RelearningTest`, which merges random histories and demands one owner for each zone. It has the two recoveries as an expected failure.
