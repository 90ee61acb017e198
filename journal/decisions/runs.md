# Runs

Topic: Tasks and storage

## The problem

With 200 million tasks a node took 4.4 cores instead of 2.3, and seven tenths of that was applying and storing. Each task had a row under its id. So
each claim was a random read on all five replicas, each lock was another at both ends of the task's life, and compaction carried each payload down
every level of the store.

## The roofline

These are calculations for one task's life at depth, on one replica, with a payload of 200 bytes, an id of 25 and a lock on three tasks in ten.
At 30,000 operations a second there are about 10,000 lives. They leave out the log, the results and the finished task's row, which a small backlog pays too.

| | the least | a row for each task | runs, with no lanes |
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

## The first design

| question | choice | why not otherwise |
|---|---|---|
| Where do payloads go? | In runs of one queue and priority | In the pages of the index of offers, every write-back would rewrite 3,840 half-full tail pages. In one log for each group, a block would have only a task or two for each queue. |
| When is a run made? | At a write-back, from the tasks that became ready since the last | A task that lives between two write-backs still never reaches the store, and there is no open run to keep. |
| How does a task in a run change? | It does not. It is first taken out, and is an ordinary row again | Every verb, timer and lock rule stays as it was, and rows of 0.1.0 are simply tasks that were never gathered. |
| Must replicas have the same runs? | No | They write back at different moments. `ModelTest` compares one that gathers with one that never does, and both with the reference. |
| How are taken tasks recorded? | A bit each, in a small row | Rewriting the run would cost 16 KiB for each cancellation. |
| What of locks? | A task with a lock keeps its row and its lane, for now | See [Locks](#locks). |

## Layouts

Single runs of `scripts/bench-apply -Dshape=warehouse -Dpayload=200 -Drate=30000 -Doperations=4000000`, on a machine with a load average of 30 to 60.
The figures are a follower's, for one operation, and all but 0.1.0 let [locks bypass their lanes](#locks). Each run lasts only 133 s of group time, so the deeper levels are not in a steady state.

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

## Locks

A lane is a row under the lock's name, so it is as random as a row under the id. Commit 5417a63 let a task bypass its lane, and go into a run,
unless a pair of Bloom filters had seen its lock among the last few thousand. A claim that found the lock held moved the task into the lane.
Commit f8a9b13 took that out again. When 12,000 locks each have a task in 40 queues, every lock is forgotten before it returns, and one claim had to move 384,000 tasks.
That took over 30 s instead of 5. A claim behind many distinct held locks was no longer flat either.

That left most of the gain behind. These are medians of three runs on a quiet machine with 32 AMD EPYC cores, old and new in turn, with all
shapes side by side: `scripts/bench-apply -Drate=30000 -Dpayload=200`, with 2 million tasks unless stated. The figures are a follower's.

| shape | µs to load a task, 0.1.0 | at 5417a63 | µs an operation, 0.1.0 | at 5417a63 | bytes an operation, 0.1.0 | at 5417a63 |
|---|---|---|---|---|---|---|
| Warehouse, 10,000 | 15.6 | 16.1 | 7.9 | 8.1 | 184 | 185 |
| Warehouse, 10 million | 13.9 | 6.1 | Ran out of time | 19.3 | | 427 |
| The same without the bypass, as it is now | | 11.6, in one run | | Ran out of time | | |
| Plain | 6.4 | 4.8 | 21.6 | 10.4 | 605 | 195 |
| A lock for each task, which is now as in 0.1.0 | 16.4 | 6.6 | 42.5 | 16.2 | 876 | 239 |
| A priority for each task | 11.2 | 13.2 | 32.1 | 33.0 | 740 | 748 |
| Cancelled | 8.3 | 9.0 | 5.9 | 6.2 | 140 | 141 |
| Delayed | 6.9 | 6.2 | 6.2 | 6.7 | 298 | 207 |
| 100,000 queues | 10.7 | 9.1 | 28.0 | 25.9 | 561 | 257 |
| 12,800 payloads of 64 KiB | 309 | 279 | 288 | 340 | 130,000 | 128,000 |

The times of the last five rows overlap between the builds. The thread that answers the deep warehouse took 30.6 µs an operation in 0.1.0, 21.9 with the
bypass and 30.9 without it.

## The whole node

Five nodes and the drivers shared that machine, under the warehouse load with 40-byte payloads, at commit 8fc13c6, which has no bypass. Each cell has three runs of 20 s,
20 s after the load, all in the page cache. The host was busy during the first pair. No answer was wrong.

| | 0.1.0, 10,000 tasks | new | 0.1.0, 10 million | new |
|---|---|---|---|---|
| Cores a node | 2.73; 2.90; 3.03 | 2.61; 3.03; 3.11 | 3.88; 4.38; 4.14 | 3.98; 4.15; 4.25 |
| MB/s written by a node | 16.9; 19.2; 19.3 | 16.1; 19.6; 19.7 | 32.1; 36.6; 30.8 | 25.9; 23.6; 23.7 |
| Claim p50, ms | 10.2; 4.4; 4.2 | 17.0; 3.7; 4.8 | 84; 27; 39 | 34; 9; 17 |
| Claim p99, ms | 93; 16; 16 | 339; 23; 35 | 473; 309; 260 | 254; 68; 283 |
| Tasks loaded a second | | | 137,000; 127,000; 134,000 | 108,000; 101,000; 92,000 |
| Bystanders' p99 meanwhile, ms | | | 3,404; 2,230; 2,288 | 3,217; 3,690; 3,113 |
| Operations a second at saturation | | | 54,000; 69,000; 64,000 | Not measured |

So runs alone cut the writes and nothing else. The bulk load is a quarter slower, and the small backlog's p99 was higher in all three pairs. Neither cause is
known. For the first, a new id is now looked for in two large tables instead of one. The second build also has the new limits on memory and disk.

## The second design

Three things were left to remove: the row by id, the rows and lanes of tasks with locks, and the work of filing each task as a row only to gather it seconds later.

| change | how |
|---|---|
| No row by id | [An index of our own](hash-index.md), which finished tasks use too |
| No gathering | A task is appended to its run as it becomes ready, in its stored form. It is never an object that survives a collection. |
| Locks in runs | A lock whose tasks are all in one run, and which nobody holds, has no rows. The index finds it by its name. Its tasks leave the run together, and get their lane then. |

Unlike the bypass, the last is exact: at any moment that a rule looks at a lock, its lanes are what they would have been. So the limits on an entry, and old logs, are untouched.
The price is a look-up for each new lock, on the sender only. A lock that gets a second task in another run costs every replica one read of the first run, and from then on what it cost in 0.1.0.
So a pool of locks with many scattered tasks each gains nothing for those tasks.

## Room for times, history and tags

A task's *details* have one form in a row, in a run and in the archive, and begin with a bit for each field that is present. Times, a tag and a bounded history are further bits, and a task without them
is one from before the upgrade. To find a tag's tasks, each tag can keep a list of ids in the order of their creation. That is the same on every replica, which runs are not, and neighbours in it
mostly share a run, which `Runs` keeps at hand. None of that changes what is stored today.

## The upgrade

The first choice was no migration. Converting reads each old row once by id, in claim order, which is just what claiming it would cost, and `FormerRows` reads old rows anyway.
On five real machines with 126 million tasks, that upgrade was ready in 3.5 s, and then ran no better than 0.1.0: 4.8 cores a node, and three nodes fell behind at 30,000 operations a second.
The least urgent tasks might have stayed for days. So the rows are now converted at the first start.

| question | choice | why not otherwise |
|---|---|---|
| While serving, or before? | Before | It would need pacing, on a cluster that has no time to spare, and a log-free way to write back. A stop was acceptable for this upgrade. |
| In which order? | Claim order, with reads ahead | A scan in key order would read faster, but then needs a sort on disk. |
| What if it is cut short, or has no room? | The node serves what it has | Every step leaves a whole store, so there is nothing to undo, and no reason to refuse to start. |
| When are the old rows compacted away? | When no further group fits, and at the end | After each group, the threads spent half their time waiting for each other's compactions: 37 and 41 s against 28 for 5 million tasks. |

## Not built

| idea | what it should remove |
|---|---|
| Letting a stream's last run grow across write-backs while it is small | A quiet zone's runs have only a few tasks each, and each costs a read and an entry in a tree. |
| Runs for delayed tasks, and for payloads over 1 KiB | Those shapes cost what they did in 0.1.0. |
| Runs in files of our own | Little: see [blob-files.md](blob-files.md). |
