# Custody of copies, and one change at a time

Topic: Backups, founding and recovery

Models that tested release 0.5.0 made a node delete a site's last copies in six ways. Each had the same shape: the map no longer asked for a copy, and the node took that to mean that somebody else had it. No test could notice, since nobody had written the rule down.

**The rule.** Data goes only when its heir is known to hold it, or an operator has given it up by name. Otherwise it is kept, or set aside.

## Who knows that the heir has it

| option | verdict |
|---|---|
| Each node asks the others before it deletes | The directory forgets a leaving node meanwhile, and a promotion would not know to ask it |
| Set every copy aside | It doubles the space at each drain and switch, and no promotion or backup reads such a copy |
| **The directory keeps whoever loses a role as a former keeper** | Chosen. The map had that list, and the report `Filled`, so no format changed and it works at level 3 |

A node may then delete what the same directory has asked for and released. `Custody.doubtAbout` is the one guard. It has the copy set aside if the directory has been recovered, the map lacks the group, or the group awaits a recovery or has had one. It replaced three separate checks, and a deletion that had none.
A replica that departs does not pass it, since its own group releases it only when the heirs have its log. `Custody.keepsLeaver` says whether it becomes a copy.

The first design let former keepers copy every group, as keepers do. When a site comes home from a host with 20 nodes, 17 of those would each copy all of it. So they keep only what they have. The price is that a promotion must be told who holds what.

Two guesses were wrong. One was that `Filled` could be trusted: [it could not](../bugs/heir-was-filled-too-soon.md), even after a first fix. The other was that refusals would end [the endless setting aside](../bugs/keeper-set-a-copy-aside-without-end.md).

## What is refused

`Transitions` judges a change by its effect on a site, and not by its kind. To refuse every drain while any site has old data would stop all upkeep at a host with many guests.

| allowed all the same | why |
|---|---|
| Replacing or removing a node | The directory cannot tell a lost node from a live one, and a switch may be waiting for it |
| A switch while a zone is leaving, and calling that zone back | The switch waits for the zone, whose new site may be dead |
| `standby remove --force` in a switch, or before a discard | With both places lost, nothing else ends it |
| A split within a fenced site | An undoing makes the child again from the parent's old data |

This narrows a promise. Zones could move in and out once a site was fenced, and now wait for the discard.

## Checks

`TransitionsTest` has 50 changes, of every kind, in four stages. It fails if a new kind of change has no row.

`CustodyChecker` reads the simulated disks at each deletion in a run with the directory. `CustodyScenariosTest.theCheckerNoticesWhenALastCopyGoes` shows that it can fail, and three planted bugs end at it. With it, 200 seeds with promotions, 120 with a lost directory and 60 with a lost site passed.
It sees only the tasks in the deleted state, and not those that are still in its log. It cannot see that a place has lost its last copy while the other has one, so scenarios check that.

These tests changed:

- `PromotionRun` also changes the number of keepers, before and after the loss. That redraws its seeds.
- `PromotionScenariosTest` begins its zone's move before the promotion, since a later one is refused. `PromotionsTest` expects that refusal.
- `StandbysTest` fills the keepers before it expects fewer, and `Rehearsal.settle` reports them as filled.
- The planted bug `old-side-deleted-at-the-fence` matches the new code.

## Not closed

- A keeper that passes a split without maps or room still drops the child's rows, and copies the child anew. The site has them at that moment.
- A promoted or fenced copy that meets a split while an empty copy has the child's store now forks under a spare number, as a replica does. No test reaches that branch.
