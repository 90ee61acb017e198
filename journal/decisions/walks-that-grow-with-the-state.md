# Walks that grew with the state

Topic: Tasks and storage

In 0.4.0, moving a zone beside 500,000 queues stopped every group of its nodes for about 4 s, because the split counted the tasks of all queues in one entry, and again at each start. Reading every loop of the state machine found the same kind in new sites, purges and pages of queues. None of the fixes changes a result at level 2.

The figures are from real clusters on a busy machine, before and after, so only their orders of magnitude mean anything. The tests count look-ups.

| trigger | 0.4.0 | now |
|---|---|---|
| A move beside 500,000 queues: another group's longest wait | 3.7 to 4.8 s | 0.03 s |
| Seven moves beside 300,000 queues: apply thread busy; a restart | 90 to 100%; 110 s or more | 25%; 5 s |
| Listing 300 queues of 100 priorities: the thread's CPU | 600 to 1,000 ms in one piece | 22 to 39 ms in several |
| 3,000 waiting claims during a recall: messages logged | 680,000 to 850,000 | 3,392 |

## Totals after a split

Two totals depend on which zones a group owns: its overdue and dead tasks, for the metrics, and the tasks left to purge, for which the disk keeps no room.

- **Keep them by zone, in rows.** A split would then cost a walk over zones, which can be as many. And 0.4.0 would not keep those rows up.
- **Let the purge count.** It deletes as it goes, so it would know the number only when it is 0.
- **Count in slices on each replica.** Chosen, since no result depends on either total. `QueueSum` keeps a cursor, and applies the changes behind it. The first slice is taken at once, so a group with few queues is exact at the split.

Until the count ends, the disk keeps too much room, and the metrics show the former totals. With the walk gone, starting a replica reads no queue beyond that first slice, so it was left on the ordering thread.

## A new site

A group keeps the site's zones that have queues or sessions. It found them by reading all their queues and sessions. It then read all queues of all zones, to learn whether it had lost any.

The index of all queues sorts by a zone's first 16 bytes, so skipping in it fails for names like `wh02-cold-store-north`. `FirstTexts` seeks among the store's keys instead, which have the whole name. The check for lost zones looks only under the sites whose entries changed.

## Purges

Each purge took 8 steps a millisecond, whatever they cost and however many groups purged. The steps of a turn are part of the log's format, but when a turn is logged is the sequencer's choice. It now waits for `BackgroundTime`, a fifth of one thread for the whole node, which every replica charges with the turns that it applies.

At level 2 any timer message gives the purge a turn, so a group with frequent delays still purges at the old pace. A timer of level 3 says whether it may.

The first version reused the longest pause of jobs, 250 ms. With look-ups of 0.1 ms, the purge then took 40% of the time. Holding turns back while a member lags was not built: at a fifth, a replica that replays them still gains quickly.

## The oldest wait of a queue

It read one run for each priority, at about 28 µs. Charging that to the page would have bounded the stall, but left a scrape without most of its queues. A run's entry in the index has a rank that none of its tasks precedes, so `OldestWaits` reads runs in that order and stops at the first that cannot be beaten, which is usually the first. What is left is charged, and `SearchPage` asks a group again until the page is full.

## Claims during a recall

This was no walk, but its cost was the claims times the recall's steps. Waiting claims are now woken only for the ready tasks that users can see. If a recall spares a task, they are still woken for it at each step.

## What still grows

- A zone's list of queues, a worker's held tasks and a tag's counts are built in one turn, up to 50,000 queues or 100,000 tasks. They are answers of one moment.
- A group that gives up a zone with two owners saves its tasks within the entry, since the purge would delete them.
- A new site passes over each of its zones that the group has split off or forgotten, and over expired sessions that have not been swept.
