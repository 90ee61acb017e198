# A zone that had moved between two forgotten sites had no owner

Topic: Backups, founding and recovery

Found by a model that merged random histories, as it [let forgotten sites back in](forgotten-site-kept-out.md).

**How it showed.** A zone of `east` had moved to `west`, and a recovery forgot both sites. `west` was opened anew, and the old nodes then returned. No group served the zone, no command could mend that, and the nodes of `east` never took the directory's map.

**Cause.** A split whose child lived at a replaced site was never learned back. That is right if a recovery has also made the parent forget it. Any other parent has logged the split, and refuses the zone that the map routes to it.

**Fix.** Unless the parent has been recovered, the split comes back, and the child is placed at the site's successor. There it is a group whose disks are lost: `status` shows it waiting, `viewq recover --start-empty` starts it, and `viewq import` takes the tasks that the old nodes have set aside.
A child that still has replicas on the map's nodes goes on from those.

| considered | why not |
|---|---|
| Give the zone back to the parent | No entry undoes a split, and the parent would repeat the child's tokens |
| Found the child empty at once | The same tokens, and devices may still hold its tasks, which an operator must know |

**Not closed.** A recovered parent still takes back no split that came after one to a replaced site. A child that was half-way to the old site when both were forgotten has been tried only on maps.

**Cost.** None at level 1, where no site is replaced. At level 2, one more `recover`.

**Tests.** `RelearningTest.aZoneThatHadMovedBetweenForgottenSitesKeepsAnOwnerIfOneIsOpenedAgain`, which had been expected to fail. Its random histories no longer leave this case out.
On real nodes, `ForgetfulDirectoryTest.aZoneThatAForgottenSiteHadMovedToAReplacedOneIsRecoveredAtItsSuccessor`.
