# Runs

## The problem

With 200 million tasks a node took 4.4 cores instead of 2.3, and seven tenths of that was applying and storing. Each task had a row under its id. So
each claim was a random read on all five replicas, each lock was another at both ends of the task's life, and compaction carried each payload down
every level of the store.

## The roofline

These are calculations for one task's life at depth, on one replica, with a payload of 200 bytes, an id of 25 and a lock on three tasks in ten.
At 30,000 operations a second there are about 10,000 lives. They leave out the log, the results and the finished task's row, which a small backlog pays too.

| | the least | a row for each task | runs, as built |
|---|---|---|---|
| Bytes that enter the store | 240 for the task, and 12 to find it by id | 275 for the row, 40 for its deletion, 35 in an index page that is rewritten as it fills, 30 for the lock | 255 in a run, 45 by id and 40 to delete that |
| How often they are written | Once; about 4 times for the 12, in a tiered index | 10 to 20 times | Once; 5 to 15 times for those by id |
| Bytes written | 300 | 4,000 to 7,000 | 700 to 1,500 |
| Bytes read for the claim | 240 | A block of 4 KiB, and pieces of the filters and indexes of each level | 255 |
| Look-ups in the store that find something | 1/64 | 1.3 | 1/14 to 1/64 |
| Look-ups that find nothing | A fifth of one filter, on the sender | 0.6, and a fifth of 2 to 4 | 0.3, and a fifth of 3 to 5 |
| Misses of the processor's cache | 4 lines in order, and 1 for the filter | Some hundreds in each look-up | Some tens |

One operation in fifty names a task anywhere in the backlog. That is 0.06 for each life, and two random reads each in any layout.
The least comes to about 2 µs of CPU a life, and 3 MB/s. A quarter more than a small backlog's CPU would allow 57 µs, and 1.4 times its writes 600 bytes.
So the bytes are the harder target, and they are mostly those of the index by id.

## The design

| question | choice | why not otherwise |
|---|---|---|
| Where do payloads go? | In runs of one queue and priority | In the pages of the index of offers, every write-back would rewrite 3,840 half-full tail pages. In one log for each group, a block would have only a task or two for each queue. |
| When is a run made? | At a write-back, from the tasks that became ready since the last | A task that lives between two write-backs still never reaches the store, and there is no open run to keep. |
| How does a task in a run change? | It does not. It is first taken out, and is an ordinary row again | Every verb, timer and lock rule stays as it was, and rows of 0.1.0 are simply tasks that were never gathered. |
| Must replicas have the same runs? | No | They write back at different moments. `ModelTest` compares one that gathers with one that never does, and both with the reference. |
| How are taken tasks recorded? | A bit each, in a small row | Rewriting the run would cost 16 KiB for each cancellation. |
| What of locks? | A task joins its lock's lane only if the lock was seen lately, or a claim finds it held | A lane is a row under the lock's name, so it is as random as a row under the id. |

The last has a price. If thousands of locks are held, and each has its first task next in one queue, then a claim passes each of them once, over several
entries. With a lane for every lock that claim was flat. `CostTest` had that shape, and now has the order that is still flat.

## Layouts

Single runs of `scripts/bench-apply -Dshape=warehouse -Dpayload=200 -Drate=30000 -Doperations=4000000`, on a machine with a load average of 30 to 60.
The figures are a follower's, for one operation. Each run lasts only 133 s of group time, so the deeper levels are not in a steady state.

| backlog | layout | µs in all | apply | compaction | bytes written |
|---|---|---|---|---|---|
| 10,000 | 0.1.0 | 10.9 | 7.6 | 1.0 | 187 |
| 20 million | 0.1.0 | 62.0 | 29.3 | 9.0 | 1,169 |
| 20 million | Runs as values, ids in levels | 35.0 | 15.1 | 11.9 | 1,584 |
| 20 million | Runs as blobs, ids in tiers | 32.8 | 19.2 | 4.0 | 533 |
| 6 million | Runs as blobs, ids in tiers | 24.1 | 14.0 | 2.7 | 507 |
| 6 million | **Runs as blobs, ids in levels** | 26.5 | 12.7 | 6.3 | 659 |

Runs as values were a wrong guess. Their keys rise, so they were expected to move down the levels untouched. But the deletions of 3,840 heads are
spread over each group's whole range, and drag every file along. They wrote more than the old layout. Each variant is one line of `RocksTuning.table`.

Tiers (RocksDB's universal compaction) wrote 0.3 GB of ids after the load where levels wrote 1.1. They were not chosen, because a full merge needs the
index's size again in free space, and with small payloads the index is most of the disk. A full cluster could then not be drained.

RocksDB's own collection of blobs was not turned on either. It moves the oldest quarter of the files in every compaction of their keys, however little of them
is dead, and a task of low priority may be old for days. `Reclaimer` turns it on for one pass when it is worth it.
