# Backups and fault runs around a split

Topic: The cluster

## Problem

A backup freezes its groups at different moments. With a parent from before a split and a child from after it, a zone has two owners. With a parent from after it and a map from before, the zone is missing.
And a restored cluster's first map comes from `node.toml`, which knew only shared groups and sites.

## Backups

| option | verdict |
|---|---|
| Compare the map before and after | A node's map can be behind its own replica, and asking the directory would make backups depend on it. |
| Record each group's zones, and begin again unless they fit | Right, but a long backup could repeat for as long as an operator keeps moving zones. |
| Each frozen group says how many splits it has been through. Copy just those children, afterwards | Chosen. Nothing is copied twice, and any outcome fits. |

The map only supplies the children's numbers and zones. A group splits once at a time, so a count says which splits they are.
The node counts before and after it freezes the group, and refuses if the two differ.

## Restores

| question | options | choice |
|---|---|---|
| Where does the first map get the children? | `restore` writes a file; `init` puts them in `node.toml` | `init`. A node that is left out of the restore must have the same first map, and the hello compares it. |
| Could children be merged back instead? | | No. Their runs, tokens and events have gone on from the same numbers. |
| Which version has a restored split? | The old map's; 0 | 0. A group takes any split below its newest for one that it has made, and the new map counts from 1. Such splits belong to what a group was founded with, so one that is started empty has them too. |

The restore stops if a group's own row lists other splits than the manifest gave it.

Two faults were found by a model that mixed moves, halvings and new sites at random:

- A child that keeps a zone of a later site is named in the table of zones, and was taken for a group that no split had made. Every backup then failed.
- The restored cluster at first numbered its sites by name, and the children after them. A feed's cursor names groups by number, so an old one skipped some events and repeated others. Groups now keep their numbers.

A third showed after a restore, but needs none. When a zone moves and a site of its name is added later, the table names the child for it. The site's search and feed took that child without its ancestors.
The search walks down from roots, so it could miss the zone, and the feed lacked its events from before the move. Both now begin at the zone's first group. Mending only the search's walk was the first idea, and would have left the feed wrong.

A first map cannot have a gap in its numbers. At first a backup that had a later group, but not an earlier split's child, was taken again, and failed after three tries. So one dead node could stop the nightly backups.

| option | verdict |
|---|---|
| A placeholder group | Every rule about moves would have to pass over it. |
| Number the later groups anew | It voids all cursors. |
| Decide splits in the order of their numbers | A split at a site that is cut off would hold up all other sites' moves. |
| **List the split in the manifest, and let the restore finish it** | Chosen. The child is restored from the parent's file, and each side notes the split in its row and purges as usual. Running nodes do nothing new. |

The first version took the splits that a group had made from its row. A group without sites or splits has no row, and then assumes the share that it was founded with, which already had the split.
Its child served, but was missing from searches. The test caught that, and the count now comes from the manifest.

## Fault runs

The audit puts a group's answers in the order of their positions, and parent and child use the same positions after a split. It now sorts exchanges by the group in which their zone *ends*:
zones that end together have always been together. That gave up the comparison of two zones from before they were parted. `SplitAudit` has brought it back: a child's first view gives the position of its split, and all steps before that are checked in the order of both sides.

| run | faults | exchanges | violations |
|---|---|---|---|
| `--splits`, 3 minutes | 41 | 92,138 | None |
| `--splits --moves --secure`, 6 minutes, 21 splits | 78 | 204,748 | 31 results were replayed just after their window should have closed |
| `--splits`, 7 minutes, 23 moves and splits | 60 | 268,655 | None |
| The second again, after the clock was mended | 94 | 265,546 | None |

Those 31 were all in one group and its descendants, so the splits were suspected. But the stored anchors showed children that had seen no restart within 20 ms of their parents.
The time was lost in [restarts of all nodes](downtime.md#what-is-left), and a scenario without splits does the same.
