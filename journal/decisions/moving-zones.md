# Moving zones: ownership and operation

Topic: The cluster

## Problem

[A split](splits.md) clones a group at one position. That keeps every number valid, but leaves two groups with the same rows, and readers, routers and operators who know only one.
This entry is about all that lies above the clone: the directory's steps, hiding and deleting the other side's zones, routing, cursors and the commands.

## The directory's steps

| step | who | where |
|---|---|---|
| 1. Ask each node for its room, and refuse if one is short or silent | The node that takes the change | `SplitProposer`, `SplitRoom` |
| 2. Record the split, and reserve the child's number | The directory | `Splits`, `GroupSplit` |
| 3. Decide, once the replicas have reported their copies | The directory | `Splits.advance` |
| 4. Log the split, and fork at the end of that entry | The parent | `ZoneFollower`, `OwnedZones` |
| 5. Mark the child as founded, and let both groups move again | The directory | `Moves` |

At first only the commands took step 1, so a move by HTTP could begin a split that never fitted. The directory's links have no frame for a disk's room, and a new one would need a level. So the node asks the others over HTTP
with the caller's token, as it does for the dashboard, and the commands' own check is gone.

The first design could call a split off before step 3. The map lists groups by number, so that needs either holes in the list, which every reader must skip, or numbers that are used twice while a dead node
still has a copy under one. A split now only goes forward. A dead replica would then hold it up for ever, since its seat cannot move either. So one that is being drained or replaced is not awaited, and `--force` awaits only a majority.

## The other side's zones

| option | why not, or why |
|---|---|
| Delete them in the split's entry | The group would stop for as long as millions of deletions take. |
| Have each timer and job skip them | Alarms, overdue events, locks, cascades and bulk operations each need a rule, and so does every later kind of job. |
| Let them run on, and record no events | A bulk operation tells its pending tasks by their last events, so it would meet the same tasks again. |
| **Let them run on unchanged, and hide them where they are read** | Chosen. There are four such places: requests, searches, feeds, and the count of stranded tasks. |

`Purge` then deletes tasks through the ordinary `Lifecycle`, and leaves queues and tags idle, so that they are forgotten like any others. A model test splits a zone off amid random waves and steps, and demands that no row is left.

The purge was first a `Job`. Jobs are sent back to back and may take half of the apply thread, and after a split two groups on one thread each have one. It now goes by group time, at 8 tasks a millisecond, which is ten minutes for five million.
As a job, on an overloaded machine, waits took 10 s to come back to normal after the split of 281,000 tasks. Paced, they took 1.6 s after that of five million. The loads differed, so that is only a hint.

## Routing

Requests go to the parent until the map shows the child as founded. Routing to the child from step 3 would stop the zones for as long as the parent's sequencer lacked that map.
The parent's refusal sends a request to `Rerouter`, which knows the child since step 3, so the pause includes no round through the directory.

- A request that is passed on names its group. Before, the receiver looked the zone up in its own map, and would have sent a request for the child back to the parent.
- The refusal is checked at submission, before sending, at delivery and behind each barrier. Without the second, a claim would park on the parent's copy of its queue.
- Nodes report holders' waits by group, and count them under the parent until they hear of the child. So the child also heeds the parent's waits for 15 s (`RequeueLag`).

## Cursors

A zone's cursor names no group, and the child has the same events under the same numbers. Feeds of many zones were harder.

| option | result |
|---|---|
| Each side gives only its own zones, and a child begins at the parent's place, as first planned | A node with an old map reads on in the parent, without the moved zones. The child then begins past their events, which are silently lost. |
| **The parent keeps all events before the split, and the child begins after it** | Chosen. An old map only delays events. The parent's page says how many of its splits the reader has passed, and a child is begun only then, so each zone keeps its order. |

That rule kept a site that was cut off from beginning its own feed at `now`, if a zone had come to it from a shared group. Such a parent will have no more of the site's events, but the cursor needs some place in it.

| the cursor's place in a parent that does not answer | at a node whose map lacks the move |
|---|---|
| None | It counts as a new group, so its old events come after the child's newer ones. Not built. |
| None, and a lower number that is missing means "passed over" | It cannot be told from a cursor that has outlived a restore. Not built. |
| **One that no group has** | Chosen. The reader gets `events_expired`. A node with the present map never asks that group. |

A search in ascending order of groups would list a zone twice if it moved between two pages. `SweepCursor` visits a group's children just after it, newest first, so a later child is already behind the cursor.
One that is split off in the middle of the parent's listing goes on from where that stood. A node that is told of more children than its map has lists the parent in `unavailable_groups`.

## The commands

- **Repeats.** `zone move` does nothing if the zones have a group to themselves. For `cluster split` a repeat cannot be told from a second wish, and groups never merge. So the second needs `--again`.
- **Halves.** One hash in eight leaves all of four zones on one side. The command lists the zones in use, and tries 100 salts.
- **Placing.** The child gets the window whose home has the fewest groups. Planning the whole ring again could have moved other groups.

## What testing found

A child read from the map whether its *first ancestor* still owed a new site its answer. Once that one had answered, the child gave the site zones that had tasks.
A random mix of splits and new sites on maps alone found it, and so did the simulator.

An independent test on real processes found two more. A node with an old map called a search's cursor in a new child invalid, which is final; it now asks for a retry.
And a child that was recovered empty looked like a new group to a reader that came from the parent. It now answers `events_expired` once.

That answer's cursor could begin the child while it took the parent back to before the split, so a zone's events came out of order. A page that has only just passed the split is now given first, and the expiry with the next.

Twelve lines were broken on purpose, together, and each of the tests that is about one of them failed.
On six real nodes in two sites, zones moved between the sites and back, and a group was halved, under the load of 0.2.0's `viewq bench` and Python client. All answers were right, and no metric named a queue twice.

## Limits

- A disk can still fill up after the check. A copy that finds no room is given up and tried again, so such a split waits.
- Bulk loads are paced by the site that a group's first ancestor had (`LargeCalls`). A zone that has come from a shared group is therefore still slowed when a neighbour in another site falls behind.
- Until its purge has ended, a foreign zone's bulk operations count towards the group's limit.
