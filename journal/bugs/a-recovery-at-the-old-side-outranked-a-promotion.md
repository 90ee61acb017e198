# A recovery at the old side outranked a forgotten promotion

Topic: Backups, founding and recovery

Found by a model that followed leads from reading 0.5.0.

## How it showed

A site lost a group's disk, was promoted, and confirmed work at its host. While the host was down, the directory was recovered from a map without the promotion, and the group was begun again, empty, at the site. When the host returned with its disk whole, the empty group won. `status` exited with 0 and named nothing.

## Cause

`ForgottenFences` took the group's later era to mean that the directory knew better, as it does after a discard and the way home.

## Fix

A map that has ever had the promotion demands an era above its fence, for good, which tells the two cases apart. The promotion is now taken back, and the recovered replicas count as its old side: they are fenced, and keep their data for `gap` or an undoing. The host's replicas begin an era above theirs, by themselves, and so a quarantine. The kept position becomes 0.

Until then the map's lineup is older than the old side's, so the directory ignores that side's reports and refuses it an era.

| other option | why not |
|---|---|
| Fence the host's nodes until `adopt` or `discard` | It stops the host's own zones, and an old side that was not recovered gets no such choice either |
| Reseat the group on the host anew | It needs no guard against reports, but the site would serve nothing until someone ran `promote` again |

If the host has split a zone off meanwhile, that zone has had two owners, and the promotion returns with the operator's `adopt`.

A map that has given the site new seats cannot be told from one that knew the promotion. So `replace-site` is refused while a keeper of the site's standby is unheard since the directory's recovery.

## Not closed

A directory that has forgotten the standby too accepts `replace-site`, and one that has forgotten an undoing accepts another promotion. That later history still wins, and the host sets its own aside. Waiting for every unheard node of any site would let one dead node hold up a site's restore. Closing it needs a field in the map that names each group's last fence.

`ForgottenPromotionScenariosTest.whatTheHostHasConfirmedOutlastsARecoveryOfTheOldSideFromEmptyDisks`, the scenario after it, and `PromotionsTest.aForgottenPromotionOutranksARecoveryAtTheOldSideButNotAReturnThere` show the fix.
