# Replicas disagreed on the zones that stay out of a new site

Topic: Halts and the task board

Found by a model that looked for entries which replicas apply differently.

## How it showed

A site was added while one replica's store lagged, after a full disk or as it caught up. That replica gave up zones which the others kept.
At their next write it was outvoted, and its node halted at every start. If it was the sequencer, the directory took its list, and a confirmed enqueue was lost.

## Cause

Each replica works out which zones are in use. For sessions it looked in its cache and scanned the store, and that scan left out writes which RocksDB did not have yet.
The method's comment said that no answer may depend on it. The simulator's store applied each write at once, so no test could see the difference.

## Fix

`Store` no longer has a read that may lag. Both stores read through `PendingWrites`, and the one on the heap always keeps its last eight writes pending, without a random draw.
Waiting for the writes instead would have blocked an apply thread for as long as a disk is full. From level 2 a group's zones are under its digest.

`ZoneSets.first` had a mistake of the same kind. For a split's child it read the node's present map, so replicas of a child that a recovery had started empty could begin differently.
It now gives the first ancestor's founding share. Such a child serves nothing until it has logged the present map.

## Repairing what 0.3.0 left

| state | repair |
|---|---|
| A replica lacks zones that the directory lists as kept | It takes them back when it loads its store or a snapshot, before it replays. In case its map is old, the sequencer also logs the list, and the level waits for that |
| It has refused a write there, and was outvoted | It sets its state aside, keeps its log and vote, and copies the sequencer's state |
| Two are wrong in different ways, so nobody is outvoted | Once all are upgraded, they yield to the one with the most events. Until then the tie is logged as an error |

The first idea was to let the replica withdraw and start blank. But a replica may withdraw only while a majority is ahead of it, which two wrong ones of three never have.
Keeping the log also means that no bug can erase a majority. Any other outvoted replica still stops its node.

A model that tested the repair broke its first version twice. There, a replica lost a tie if its load had found zones missing, but in a rolling upgrade the logged list mends them before that.
And a replica copied the sequencer after 5 s without a dispute, so it copied a wrong one while the right one was down. It now needs a majority behind the donor, or the word of every other replica.

Two losses cannot be undone, since clients have gone on without the task. If the sequencer's list was short, the zone has a new owner, and what followers took in it stays in the old group.
If two wrong replicas outvoted the right one, the task is only in the state that was set aside.

## Cost

Each write-back's sweep of sessions now passes over the keys of the group's pending rows. This was not timed.
At level 1, a group with an added site logs one more entry after that and after each restart of all its replicas.

## Tests

`BackgroundWriteTest`, `WrongZonesScenariosTest`, `SplitsTest`, and the planted bug `scan-misses-pending-writes`.
Release 0.3.0 damaged real clusters of three nodes and 64 groups, which then started on this build. Every node served all 6,000 confirmed tasks.
