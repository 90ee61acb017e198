# A cold start never ended beside a slow disk

Topic: Full disks

Found by a model reviewing the earlier fix (slow-replica-stopped-the-others.md) on real nodes.

## How it showed

After a power cut nothing was served, for as long as it was watched, in three cases: a group of three with syncs of 2.5 s on one disk, a group with syncs of 1.3 s on all,
and a group of five whose highest log was on a disk with syncs of 3.3 s.

## Cause

A node counts as stuck from the second second of each sync, and a stuck node was treated like a dead one. Its promise was not counted, the flush that fetched from it failed,
its followers left it, and a sequencer that needed it resigned. Each new attempt had a new epoch, and so asked that disk for another sync.

## Fix

The detector now tells a stuck node, which is still in contact, from one that is gone. A replica calls it *slow* for 10 seconds after a stall, and *frozen* once a stall has lasted that long (`Suspicions`).
A group that can do without a slow node still does so at once. Otherwise:

- searches count it, but it is the last to become the candidate;
- a flush waits for it, for up to 30 seconds, and a sequencer that needs it does not resign;
- a replica that is slow itself stays with a slow leader;
- a cold start waits for the highest log until its node is frozen, and then goes on as if that were off.

Safety rests on none of these waits, with one exception. Promises pass only between nodes that have compared milestones (machine-restored-with-its-memory.md). A stuck node's heartbeats carry them too, so that check is as strict as before.

## Cost

A group that could go on in some other way, but only by a wider flush or under another sequencer, may wait up to 10 seconds for a disk that then turns out to be frozen.
The slow disk's own limits stay. A cold start of three needs all three disks, so it waits for a frozen one. A group whose majority took over two seconds for a sync
still answered `no_quorum`, until [a later fix](slow-majority-served-nothing.md).

## Tests

`SlowDiskScenariosTest`: 13 of its new cases fail without the fix. On real nodes the three cases served after 10, 13 and 7 seconds (one run each, on a busy machine).
