# Bulk load

Topic: Speed and overload

## The problem

The goal is 500,000 tasks a second on five nodes that share 32 cores. Loads ran at a fraction of that, and
changed views: 15 and 24 times in two loads of 2 million tasks.

## On a quiet machine

`bench/wide --shapes` at commit 1d202e2, on 32 AMD EPYC cores with one disk for all five nodes. Each row is two
loads of 3 to 5 million tasks into one cluster. The importer's changes and the apply threads' longer patience were in
it. The other changes below were not, and have been measured only on 7 cores.

| load | tasks a second | CPU µs a task, on each node | view changes |
|---|---|---|---|
| Java client | 255,000 and 166,000 | 20 and 18 | 0 and 25 |
| `viewq import` | 261,000 and 213,000 | 15 and 14 | 0 and 26 |
| Java client, with the data in memory | 362,000 and 410,000 | 16 and 15 | none |

At full pace a node used 1.4 to 1.8 cores for applying, up to 1.8 in the young collector, about 1.2 for flushes and
compactions, 0.7 for the store's writers, and 0.3 for ordering. The disk took up to 1.6 GB a second.

## Why views changed

Each change that was traced began with a node that called itself stuck. One other came with the collector's log on the
busy disk, and was not seen again without it.

- **An apply thread took over a second for one step**, early in a load on starved cores. A step can be
  thousands of tasks, and may then wait for the store. Apply threads now have five seconds.
- **The log's sync waited behind compactions**, by inference: the remaining changes came only with the data on the disk, when
  that was busiest. RocksDB's `bytes_per_sync` starts each mebibyte's writing but waits for none, so it is now
  strict. And a disk that completes the store's writes counts as making progress. The price is that a disk which is
  very slow, but not dead, is noticed later while a compaction runs.

The first guess was the collector, but its log had no allocation stall, and no safepoint reached 100 ms.
Growing the heap did block single threads for up to 170 ms. Committing it all at the start was not chosen,
since five idle nodes would then take three quarters of a small machine.

## The nodes' CPU

A task went straight to bytes only once its own queue outgrew the cache. A load over hundreds of queues so became
millions of objects, which the collector copied until they were evicted unread. Judging every enqueue by the group's
tasks instead would send a busy short queue to the store whenever its group has a cold backlog. So only batches of
500 are judged that way.

| two loads of 2 million, on 7 busy cores | tasks a second | CPU µs a task, on each node |
|---|---|---|
| Before, twice | 80,000 and 123,000; 85,000 and 117,000 | 17 and 11; 16 and 11.5 |
| After | 101,000 and 159,000 | 13.4 and 8.4 |
| And `-XX:MaxTenuringThreshold=1` | 100,000 and 177,000 | 13.5 and 7.5 |

The last is one run, and would affect every other load, so it was not kept. The largest cost left is looking up
each new id, which is half of the apply threads' time.

## Compaction, and the look-ups

A profile of five nodes that were loading 10 million tasks gave compaction 32% of their CPU, the apply threads 28%, flushes 13% and
the store's writers 8%. Half of the apply threads' part was RocksDB's search for ids that it lacked.

Four flushes of a load are twice the size of the first level, so each compaction went straight on to rewrite the last. These are
single runs of `scripts/bench-apply -Dbacklog=10000000 -Dpayload=200 -Drate=30000` side by side, with the store in memory:

| first level, and flushes for each compaction | compaction, µs a task loaded | then µs an operation | MiB written in all |
|---|---|---|---|
| 256 MiB, 4 | 5.1 | 3.8 | 9,687 |
| 1 GiB, 4 | 2.6 | 12.3 | 7,448 |
| 2 GiB, 8 | 1.7 | 16.6 | 7,179 |

Wide levels suit a load and not a fleet, so the store changes between the first and the last by the rate of writing (`CompactionGear`).
Some of the gain is only put off until the load ends. With wide levels, 20 million tasks reached RocksDB's limit of 20 files in level 0
twice, and slowed writes; the limit is now 40. The gear was [later taken out](#claims-after-a-load-of-200-million).

| for the look-ups | verdict |
|---|---|
| A high-water mark for each stem of ids | Not built. A row for each stem is a row for each UUID, and a fixed table fills with old stems' marks for good. |
| **Sort a batch's ids, seek once and walk** (`RangeProbe`) | RocksDB's share of the apply threads fell from 48% to 14%. Random ids end the walk after about 32 rows, and are looked up as before. |
| **Two Bloom filters for the latest tasks** (`RecentKeys`) | By calculation, followers looked up 6% more ids for each batch in flight in their group, and now under 1% in all. |

Old and new in turn, three times, on 32 quiet cores with 8 million tasks a load:

| | tasks a second | CPU µs a task, on each node | bystander's longest wait, ms |
|---|---|---|---|
| Java client, before | 256,000; 439,000; 400,000 | 16.4; 12.4; 13.2 | 579; 359; 270 |
| After | 450,000; 321,000; 293,000 | 9.5; 9.9; 9.8 | 336; 511; 562 |
| Import, before | 168,000; 176,000; 156,000 | 14.9; 13.2; 13.1 | 710; 903; 1,450 |
| After | 200,000; 189,000; 183,000 | 10.5; 11.3; 10.6 | 2,744; 4,961; 1,450 |

The CPU fell by a quarter, but the rate did not follow it. The one disk takes up to 1.6 GB a second, and stalls for seconds. Views changed in
one import before and in two after, whose longest waits were worse. The limit of 20 files may be why; these runs were made before it was raised.

## Scattered priorities

A million tasks in one queue cost a follower 30 µs each with random priorities, and 7.6 in order, even with a cache that could hold the whole
index. Each task changes a leaf of its own, and a write-back encodes and stores them all. Nothing was built, on these estimates:

| option | entries written for each task, now about 45 |
|---|---|
| Buffers in the lowest branches | About 11 at a million, but 300 once the branches outgrow the cache |
| Buffers at every level | About 11 at a million, and no gain at ten million without narrower branches |
| A small tree in front, swept into the large one | About 11 at a million and 31 at ten, and every look-up asks both |

## The importer

Its one main thread spent 1.9 µs on each task, which alone would have capped it near the goal. Now that thread only
reads, at 0.6 µs. Spooling follows the parsers on their threads, batches are decoded there too, and four clients send
them. Jackson skips a string several times as slowly as it reads one, so reading a payload's strings cut the time to find its
end from 1.0 to 0.26 µs, here and in the HTTP port.

## Claims after a load of 200 million

At commit a6dd917 claims waited 65 s after such a load. `CompactionGear` was the suspect, since it put work off until the load ended.
These are single runs of the command in `docs/reference/performance.md`, "One replica", on one node whose table files were evicted from the page cache every
two seconds. Builds and tests shared the cores during the second and third loads. The second run lasted two minutes, and the others three.

| build | load, min | largest store, GiB | peak resident, GiB | p99 and longest wait of all operations |
|---|---|---|---|---|
| With the gear (d231e05) | 3.6 | 22.0 | 2.4 | 68 and 68 s |
| No gear, and reading ahead | 4.3 | 24.9 | 2.4 | 7.9 and 13 s |
| **And `BulkBrake`** (e10aa50) | 8.2 | 12.3 | 2.2 | 8.7 and 142 ms |

So taking out the gear was not enough: a loader outruns compaction with either size of level. The brake answers large enqueues late while
RocksDB estimates over 2 GiB left to compact. Refusing them would fail a load whose client ran out of patience, and RocksDB's own
brake stops the thread that also serves claims.

The price is the rate of loading. `bench/wide` with five nodes on 18 cores and 8 million tasks a load, new and old in turn:

| | tasks a second | CPU µs a task, on each node | bystander's longest wait, ms |
|---|---|---|---|
| Java client, d231e05 | 305,000; 348,000; 356,000 | 11.0; 9.7; 9.5 | 536; 549; 481 |
| e10aa50 | 207,000; 221,000; 225,000 | 14.8; 13.4; 13.0 | 586; 602; 399 |
| Import, d231e05 | 209,000; 225,000; 205,000 | 12.5; 11.3; 12.5 | 1,457; 579; 1,041 |
| e10aa50 | 134,000; 154,000; 146,000 | 16.3; 15.0; 15.0 | 653; 1,092; 684 |

A third slower was judged better than a minute without claims. These runs do not tell the brake's share of that from the gear's. The gear
together with the brake was not measured, and might win some back. Nor was it counted how often the client hedges a batch that is held, which orders it twice.

### Reading ahead

Each claim from a cold backlog read one block, on its group's thread. `ReadAhead` has 16 threads fetch the next tasks. With and without it in turn,
for 45 s straight after a load of 20 million, with the brake and the same eviction:

| | p99 of all operations, ms | longest wait, ms |
|---|---|---|
| Without | 25.7; 9.6; 34.0 | 75; 76; 135 |
| **With** | 8.0; 8.9; 7.0 | 41; 79; 40 |

### Restarts

With 200 million tasks a killed node was ready after 12.0, 11.7 and 8.8 s, against a target of 10. The backlog is probably not the cause. With 20 million,
thread dumps every half second found the start in `LogRecovery.scan` for about 4 s of 7, reading 1.1 GiB of evicted segments one after
another, and in RocksDB once. [restarts.md](restarts.md) goes on from there.

## Claims during a load

On the warehouse load, five nodes on one machine loaded 127,000 to 137,000 tasks a second at commit `7b5c2d2`, and bystanders' claims had a p99 of
2.2 to 3.4 s. Unless it says otherwise, each figure below is one run on 32 AMD EPYC cores that ran nothing else, with five cold nodes and the loader on
them, one disk, and 10 to 12 million tasks of 40 bytes. The bystanders made only 1,400 to 4,700 claims a run, so a p99 is rough.

### Where they waited

A group's `Window` always lets one batch go, and sees only its own sender's delay. With 64 groups that is no limit for a node, and a follower's
work counted nowhere. It gathered in leisurely turns of up to a mebibyte for each group, and an overdue turn goes before an urgent one. A claim
needs two turns. This was read from the code, and confirmed only by what limiting the batches did.

| option | verdict |
|---|---|
| Give claims' turns priority | Not built. A claim must wait for the earlier entries of its own group anyway, and with parked claims every turn is urgent. |
| Have each group wait for its slowest replica's `applied` | Not built. Only the sequencer would know, and a slow node would slow claims too. |
| Count batches in the existing pool of large calls | Not built. A claim of large tasks would wait behind a paused load. |
| **A pool of work for batches alone, and pauses while a heartbeat says "behind"** | Chosen. It replaces `BulkBrake`, which saw only the sender's store and could not slow a loader that did not wait. |

On three nodes and 8 busy cores, with the old layout, the first version took the p99 from 1,247 to 261 ms, and the rate from 65,000 to 53,000.
With tasks appended straight to runs, the sender's check still slow, and a fixed limit on the lag:

| work in flight for each node | lag that pauses, ms | tasks a second | p50, ms | p99, ms |
|---|---|---|---|---|
| No limit | none | 289,000 | 19.7 | 545 |
| 1,000 | 40 | Did not finish in 120 s | | |
| 2,000 | none | 198,000 | 8.7 | 67 |
| 2,000, on a busy host | 40 | 157,000 | 10.8 | 73 |
| 4,000 | 40 | 237,000 | 11.4 | 75 |
| 4,000 | 20 | 223,000 | 10.5 | 63 |

So the pool does nearly all of it where the nodes are alike, and costs a fifth of the rate. The pauses are for a replica that is slower than the senders.

Then the sender's check became cheaper, a turn sent only one batch and sent it after its small calls, and batches left the `Window`.
These were not measured apart. A fixed limit on the lag would pause for good on a slow disk, so it became `DelayTarget`, which `Window` already had.

| work in flight | lag that pauses, ms | tasks a second | p50, ms | p99, ms | batches followed by a pause |
|---|---|---|---|---|---|
| 4,000, on a busy host | 25 | 282,000 | 12.9 | 57 | |
| 3,000 | 15 | 277,000 | 7.7 | 29 | |
| 3,000 | `DelayTarget`, which was 10 | 267,000 | 8.5 | 31 | 28% |
| **4,000** | the same | 352,000; 308,000 | 9.0; 8.7 | 51; 40 | 30%; 33% |
| 6,000 | the same | 256,000 | 10.4 | 48 | 57% |

More in flight is slower, since the bursts trip the pauses, and a pause lasts for at least a heartbeat's 30 ms.

In an import, whose zones are even, half of the batches were followed by a pause, though nine turns in ten began within 2 ms. The median lag was 12 ms. A follower
hears that an entry is stable with the next one, or at the sequencer's tick, and that is no queue. So the tick's 10 ms is now allowed on top.
That last change came after all the runs here, and its gain has not been measured.

### What is left

Timers were put into the nodes for the second run with 4,000. They count whole milliseconds, rounded down.

| after the first 8 s | p50 | p99 | longest |
|---|---|---|---|
| Applying a batch | 2 | 6 | 15 |
| The sender's check of a batch | 2 | 6 | 12 |
| A write-back, with any wait for the store's writers | 2 | 10 | 20 |
| The log's sync | 0 | 6 | 26 |
| A claim, from the client thread to its dispatcher | 0 | 9 | 24 |
| A small call, from its multicast to its delivery | 4 | 15 | 32 |
| The same in the first 8 s | 5 | 55 | 119 |

So write-backs and syncs are no cause, and the tail is mostly code that has not been compiled yet: a first batch took up to 93 ms to apply. The collector's
logs of a smaller run had no allocation stall.

A profile of one warm node on busy cores gave, in µs a task: 0.3 for parsing, 1.2 for validating and the fingerprint, 0.3 for the answer and 0.25 for
encoding the log's message, all on the sender alone; and 0.25 for the stored result, 0.7 for the log's writer and 0.35 for the store's writers. The board took
2.1, and the sender's check 3. Nothing was changed for these. The bench's loader makes and encodes a task in about 1.2 µs on one thread, so one driver
process would be the limit near 800,000 a second.

| other ways to load | `7b5c2d2` | now |
|---|---|---|
| HTTP: tasks a second, and p99 in ms | 214,000 and 132, for only 3 million | 297,000 and 41, for 8 million |
| `viewq import` of 4 million, with its check of the file | 304,000 | 251,000 |
| The same for 8 million | 155,000 | 232,000 |

A limit for each node could cost most where one node sends everything. Two million tasks into one zone, on three nodes and 8 busy cores, went at 84,000 and
80,000 a second with a p99 of 90 and 70 ms. Beside them `7b5c2d2` did 56,000 and 79,000, with 102 and 125 ms.

## Was the small backlog slower?

Three pairs of runs with 40,000 devices had each given the new build a higher p99. Four more pairs, with 12,000 devices, 30,000 operations a
second and 30 s each, did not: 13.5, 8.7, 9.2 and 8.4 ms at `7b5c2d2`, and 8.6, 13.4, 8.6 and 11.0 ms at `da0c571`. Both have a few stalls of 30 to 140 ms in
a run, and how many there are decides the p99. Their cause was not found. The threads that had been added took 0.003 cores.

## Six batches in flight

With [the new engine](../measurements/the-new-engine.md) a load left half of 32 cores idle, and `BulkPace` still had the limit that suited the old one.
Variants took turns every two thirds of a second during one warehouse load, with payloads of 40 bytes and five nodes. Each ran for about 5 s in all, and the host took 2 to 4 cores. The waits are in the node, for about 350 small writes each, so a p99 is rough.

| batches in flight on a node | lag allowed beyond `DelayTarget`, ms | tasks a second | others' p50, ms | p90 | p99 | batches followed by a pause | idle cores |
|---|---|---|---|---|---|---|---|
| 4, as before | 10 | 270,000 | 10 | 22 | 72 | 20% | 16 |
| **6** | **10** | **358,000** | 13 | 25 | 37 | 37% | 12 |
| 4 | 30 | 318,000 | 13 | 29 | 127 | 6% | 12 |
| 6 | 30 | 342,000 | 14 | 32 | 48 | 14% | 12 |
| 8 | 30 | 386,000 | 15 | 31 | 47 | 8% | 12 |
| 8 | No pauses for lag | 373,000 | 21 | 55 | 123 | 0% | 10 |

Six gain about a third for 3 ms. The third and fourth rows suggest that a rate is good to a tenth. The pauses stay as they were: they guard a slow replica, and without them the load is no faster and others wait far longer.

Separate loads of `bench/wide`, of 2 million tasks each into one cluster, had shown nothing. Their zones are even and their payloads have 200 bytes. The unchanged build ranged from 231,000 to 432,000, and 8 and 16 batches gave 352,000 to 461,000.
They did show that [slices](slices.md) cost nothing on fast links: 432,000 and 274,000 with them, and 424,000 and 264,000 without in the loads next to those.

A profile of the warehouse load gave applying 33% of the nodes, ordering 15%, the store's flushes and writers 18%, and the collector 12%. Hashing the ids into their index is the largest part of applying, with 7%.
Another 3% is the collector's barrier at each compiled method's first call in a cycle.
