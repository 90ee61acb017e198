# Events and times

Topic: Tasks and storage

## The problem

No task had a time or a history: three robots could hold one in turn, and afterwards it named none of them. The only feed, `reply_to`, has one reader and no replay.
Every replica must store every change, so an event may cost little. The aims were 1.05 times the CPU and 20 bytes an event, and the limits 1.12 and 40.

## Storage

| weighed by argument | verdict |
|---|---|
| A row for each event, keyed by task | A history is one scan, but each event costs an insertion and its share of compactions, as finished tasks once did. |
| Blocks for each zone | A quiet zone would write a tiny block at each write-back. |
| Blocks that end at each write-back, like the archive's | Replicas would differ, so finding an event by number needs an index, and the digest a hash of each event. |
| **Blocks of 256 numbers, alike on all replicas** | Chosen. The number gives the block, and the digest hashes each block once. |

The block that is being filled is rewritten in a head row at each write-back, which is at most 16 KiB. A block that reaches that size early skips its remaining numbers.
Blocks go into the `ARCHIVE` family, so snapshots, backups and the store's layout needed no change.

A history is a chain: the task's row has its last event's number, and each event the distance to the one before. That needs no index, but a finished task must outlast its events.
So the archive keeps its space for the longer of the two times, while its answers still end at `keep_finished`. That also lets a result over 1 KiB be stored once.

At first an upgraded cluster got the default of 24 hours. A model testing the upgrade ran results of 100 KB with `keep_finished = "10s"` on a disk of 256 MiB, which 0.2.0 held at 50 MiB
and which was then full after a minute. A `node.toml` without `keep_events` now keeps events no longer than finished tasks.
The same model then shortened the setting, and nothing went for 45 minutes: events are dropped in spans, and the last span had its end from the old setting. It now ends with its last event.

Each event and each task begins with a bit for each field that it has, and the kind has five numbers to spare. So tags and `unblocked` need no new format.

**Overdue tasks** were the awkward case. A million leases end in one step, without a row being touched, and an event must touch the row. The state still changes at once.
Timer messages then record 1,000 events each, and a task that is changed before its turn gets its event first.

## Cursors

A cursor is an event's number, not a position and an index: it is as alike on all replicas, and a clone of the group goes on from it. A zone's cursor names no group.
A recovery or restore gives lost numbers out again, so a cursor also names the cluster and era of the event before it, much as Raft matches logs by term.
A first design began such a stretch at the view. But replicas can replay one view under different releases, and a recovery that lost nothing would have voided cursors. It begins at its first event.

A split still needs two things: the child's place in a cursor of all zones must begin at the parent's, where a new group now begins at its origin, and each half must pass over the other's zones.

## Times

Entries carry only group time. A wall time in every entry would have changed the group layer's formats, and one from each sender would differ from node to node. So the log carries
the sequencer's offset when it drifts by over 50 ms. Until the first, any sender adds its own, so that no event lacks a time. A failover between skewed clocks costs one message.

`oldest_ready_ms` needs no index: within a priority, claim order is the order of becoming ready, so it compares the first ranks of up to 100 priorities and reads one task.
That is not cheap enough for an unpaged list: with 40,000 queues, one read of a zone's `/queues` held the group's claims up for a second, and 40 readers starved
the group's other zones. A cache in each queue would not bound the first read, which can take 100 look-ups a queue. So that list has the wait for its first 1,000
queues with ready tasks. Keeping the time in the queue's row would lift the limit, at a cost to every claim; that was not tried.

## The feed of all zones

A node asks all groups at once, each for its share of the page, and then those with more for the rest. A group's place moves only when its events go on the page, so any answer may be dropped.

The wrong guess was that dropping is always harmless. A model testing sites put 20,000 events behind a link of 2 Mbit/s: that group's answer missed each page's 500 ms, each page asked again,
and in 30 s none arrived, while the copies filled the link. A late answer is now kept for the reader's next page, and the group is not asked again meanwhile (`LateParts`).

## Measured

| what | without | with |
|---|---|---|
| The warehouse load with a million tasks, CPU µs an operation, on 32 quiet cores in turn | 527.1; 528.8; 529.8 | 543.6; 559.3; 542.5 |
| Its claims' p99, ms | 22.3; 11.0; 11.0 | 22.6; 10.7; 9.4 |
| `scripts/bench-apply`, a follower's µs an operation, once on a busy machine | 5.2 | 7.0 |
| Its bytes written an operation | 78 | 92 |

The first row is 1.03 times, without a reader, and its two commits also differ in unrelated work.

Made-up blocks in which no id repeats take 34, 44 and 55 bytes an event with counted ids, half UUIDs and UUIDs, and 13, 23 and 31 after `zstd -1`. A UUID alone has 16 random bytes,
so 20 is out of reach for those. In `bench-apply`, where a task's events share a block, the store grew by about 10 bytes an event.

Three nodes with 64 groups and heaps of 512 MiB, on a machine whose load was 60 to 100, with one Python reader over HTTP:

| what | result |
|---|---|
| A million events with `limit=10000`, a second | 252,000; 223,000; 245,000 |
| With `limit=1000` | 76,000; 81,000; 96,000; 79,000 |
| From sending an enqueue to a waiting reader of all zones, ms | 7.0 at the median, 18.0 at p99 |
| The same for a reader of one zone | 8.3 and 17.3 |
| All three nodes' cores at about 70 enqueues a second: no reader, one of a zone, one of all zones | 0.96; 0.98; 1.47 |

Each page of all zones costs a barrier in every group, which is that last half core and the limit on small pages. Asking only the groups that have changed is the next step.

### At full load

At 30,000 operations a second, one reader got 85,000 to 94,000 events a second, and a waiting one had a p99 of 145 to 252 ms. At 4,000, on five nodes, `9a9b27ff` gave 137,000 to 174,000 and 11 to 20 ms.
Nothing overlaps within a page, so its costs add up. In a profile the largest were the reader's own parsing, at about 2 µs an event, and the node's JSON, at about 1.3. A reader that follows the present also waits for the slowest of 64 barriers in each round.

Two things changed. A time is formatted once for each millisecond, which was a fifth of the JSON. And half of a page's room goes by what each group gave last time, so the busiest needs no second round.
**Their gain is not known.** The one later run at 4,000 gave 106,000 to 109,000 and 53 to 59 ms, while the machine's load was over 100.

Later a waiting reader's p99 was 66 to 87 ms at full load, and all nodes' apply threads took 1.2 cores against the usual 0.77. Those two do not compare, since this scenario runs the `floor` load.
At 10,000 a second on a busy machine, applying took 0.94 cores on the reader's node and 0.49 to 0.63 on the others. Reads were a third of those threads' samples on the reader's node, and two fifths of that went on stepping through blocks, which each page does from a block's start.
The p99 there was 267 ms in a first trial, during which the profiler was started, and 26 in the second. So that run does not show the cause of the tail.

Each page waited for the slowest of 64 groups. Now a waiting reader's page that has events ends after 8 ms, if every group that it lacks has answered that promptly within 250 ms. Leaving out any slow group would starve a distant one.
Under the `floor` load on a quiet machine, the p99 of three trials fell from 72, 92 and 101 ms to 44, 37 and 33. Reading from the oldest took 117,000 to 147,000 events a second, against 127,000.

## Tests

`ModelTest` compares every time, history and event with the reference. `EventsTest` has expiry, lost histories and floods, `FeedsTest` waiting, and `ClusterFeedTest` slow and failing groups.
The simulator's `EventChecker` catches a skipped event and a missing one, and the replicas' digests a block that is not written back. `EarlierLogsTest` replays a log of 0.2.0, which makes no events.

Tests that counted the store's writes now count events apart, with a bound of their own. Those that expected no timer at all now expect no running lease or delay, since events expire.
