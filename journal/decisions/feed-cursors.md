# A feed's first page fixes a place in every group

Topic: Feeds and searches

A new reader of many zones used to get a first page even if some groups were away. Its cursor then said "oldest" for those, with the time at which it began, and a late group's last drop was compared with that. Three rounds of fixes could not make two nodes' clocks agree, so [a fast clock could hide expired events](../bugs/fast-clock-hid-expired-events.md). Now the first page fixes a place in every group or gets 503, and no clock takes part. From level 3 a cursor is a protobuf message, which has room for what the old one disguised.

## The first page

| for a group that is away | verdict |
|---|---|
| Date the reader | No common clock exists. An error smaller than the time between two pages hides a gap |
| Owe the reader all of that group's events | Safe, but in any cluster older than a day, one slow failover gives a new reader 410 |
| Wait for the group, and give 503 if it fails | Chosen. `after=now` did so already, and clients retry a 503 |

This withdraws a promise: an unreachable group delayed only its own events, and now it delays a new reader's start. A reader of one site does not need the others.

A child whose split the reader has yet to pass is asked for its place alone, after the page's rounds. One that its parent has not made yet is not asked, since all its events are to come.

## The cursor

The old format is a list of places by group. Six further values hid in groups from 60,000 up, three kinds of state in special places, and a site in the length of its name. A cursor now has a place and three flags for each group (`GroupPlace`), and names a site by its name.

The flag `isConfirmed` replaces one doubt for the whole cursor, which had three degrees. After a restore or a new site, each group that must judge the reader's place says so for itself, and is asked only until it has.

A message for each group would have been plainest, but takes about twice the bytes, and 500 groups would no longer fit into a URL. Groups with the same eras and flags share one message instead:

| groups, each with 5 million events | old format, characters | protobuf |
|---|---|---|
| 1 | 36 | 46 |
| 64 | 624 | 553 |
| 500 | 4,693 | 4,538 |

## Beside 0.4.0

The node that a reader asks chooses the format by the map's level, and tells the groups. `FormerCursors` alone knows the old disguises. It reads them for ever, and writes them at level 2. Three things can give a needless 410 there, and none a silent gap:

- A stored cursor that still says "oldest" for a group is owed all of that group's events. Groups tell a node of 0.4.0 the same, by saying that their last drop was just now.
- The old format cannot hold a place in a child that is not begun, so the reader is owed all of that child's events.
- A replica of 0.4.0 says only in English whether events were dropped or undone. Without the new cause, they count as undone.

## What the model found

`FeedModelTest` used to excuse every event older than `keep_events`. It now excuses only those that a group had really dropped, and its nodes' wall clocks throw. At level 3 it also demands that something was dropped or lost since a reader began, before that may get 410. Readers begin at any step, maps arrive during pages, and the level rises.

| found | cause |
|---|---|
| The new code spun for ever | The guess that a read without a cursor gets 410 only in a race, and so can be repeated, was wrong. A parent that was started empty always gives it for `now`. Its `next` is now the reader's place |
| A reader missed events after a restore, as in 0.4.0 | It had begun without a parent, to which the restore gave its zone back. That group was away until the zone left again |
| A needless 410, as in 0.4.0 | A node that lacked the reader's site led it past an old split, and the cursor kept that child |

By reading, one more silent gap was closed: a restore undid a zone's site, and a site within that one then took the zone.

Once, the model was also run with 0.4.0's feed classes answering half of the pages at level 2, over today's groups. One of 15,000 seeds failed, by the second row's fault at a node of 0.4.0.

## Cost

The feed did not shrink yet, since both formats are written. `FormerCursors.encode` goes with level 2.
