# Splits: a design, not yet built

## Problem

A zone with state can never leave its group. So a busy zone cannot get a group of its own, and the zones that were [kept when a site was added](adding-a-site.md) stay outside it.
Runs, results, tokens and deadlines are numbered by the group, so moving a zone into an existing group would rewrite them all. A clone keeps every number valid.

## What adding a site has already built

| a split needs | it has |
|---|---|
| Groups that appear in a running cluster | `Topology.groups` grows, and hosts, routers, clients, `status` and feeds follow |
| Ownership that changes at one position | `Ordered.Zones` and `ZoneSet.following`. It is checked before the session: at submission, at delivery and behind each barrier |
| Steps that outlast any crash | `ZoneFollower` logs what the map wants and reports until the map shows it. `NewSites` is the model for the directory's side |
| No client hears "moved" | Waits end at the entry, and `Rerouter` takes the request on |
| A recovered parent that does not own the zones again | `OwnedZones.isConfirmedIn` |
| Evidence | `OwnerChecker`, `EditedRegistry`, `SiteFaults`, and the crash matrix of `SiteScenariosTest` |

## The seam

Land this first. The two parts then share no other file.

- `ZoneSet` gains an ordered list of `Split(version, zones or hash range, side)`, which `owns` applies last. `site` stays the parent's wherever the child lives, since cursors depend on it.
- The map gains `PlannedSplit(version, parent, child, zones, stage)`. Its stages are `COPYING`, `DECIDED` and `CALLED_OFF`.
- Three reports: `Copied(child, node)`, `SplitAt(child, position)`, and the existing `Moved` for the founding.

Only the directory decides between `DECIDED` and `CALLED_OFF`, and the parent logs its entry only on `DECIDED`. So a cancellation never races with the entry.

## Part A: the clone (`storage`, `group`, `server/host`, the simulator)

1. On `COPYING`, each parent replica restores its own snapshot under the child's number, and a second `StateMachine` replays the parent's log onto it. The log is kept until that store is durable.
   `Mover` starts whatever `recoveredGroups` lists, so it must learn to tell a copy from a replica.
2. At the entry's position P the copy applies the other side of the `Split`, and stops. Both stores are made durable past P.
3. The copy becomes a `Seed` with its own `View.Cause`. It keeps the era, the positions and both clocks. Its voters come from the parent's view at P, so that a majority can found it.
4. A replica that passed P by snapshot starts blank. The child is marked as founded from the start, so that empty disks never found it.
5. `OwnerChecker` must let a written zone pass at exactly P. `Operation.group` is fixed when an operation begins, so `History` must treat a child as continuing its parent.

## Part B: ownership and operation (`dispatch`, `topology`, `relay`, `cli`)

1. **Refusals.** `FOREIGN_ZONE` is a `no_quorum`, which is true only because a ceded zone has no state. For a split zone an earlier copy may have been applied, so `Rerouter` must give `outcome_unknown` when it gives up.
   It must also follow a `Decline` from a node whose map is newer, and learn the child from `DECIDED`, or the pause includes a round through the directory.
2. **Recovery.** Built: a recovered group answers no request until the entry that confirms its era, which carries the directory's present share (`Service.doubtAbout`). `ZoneSet.following` must apply the splits in it.
3. **Sessions.** Store the name prefix by range of numbers, for `Sessions.open` and `generationOf`.
4. **Foreign state.** Timers, jobs, searches, counts and feeds of a prefix skip foreign zones. A bounded purge then deletes their tasks, with no event and no `reply_to`.
5. **Cursors.** A zone's carries over as it is. `FeedPage` starts a group that a cursor lacks at its origin, which would repeat the parent's events. Start a child at the parent's place.
6. **The map.** `Site` is a range of numbers, and `Topology.siteOf`, `Topology.directory` and `Pool` count on that. Give children a list of their own, and derive the directory's number from the lowest of both.
   Hold the parent's moves while it splits, and refuse a site whose former owner is splitting.
7. **Backups.** Groups are frozen at different moments. Put each one's `ZoneSet` in the manifest, and take the backup again unless they fit. A restored cluster needs the children in its first map, so `init` needs them too.
8. `zone move`, `cluster split` and `viewq zones`, last.

Steps B3 and B4 can be tested on two `FakeGroup`s with a copied `MemoryStore`, before any of part A exists.
