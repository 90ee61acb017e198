# The cost of a deep backlog

Topic: Tasks and storage

## The problem

The [new engine](../measurements/the-new-engine.md) shortened the path of a hot task. With millions of tasks and 40,000 devices it [showed no gain](../measurements/where-the-time-goes.md#with-the-new-engine), and applying took 18 µs of each node.

## The account

Five nodes under the saturated warehouse load, with 6 million tasks, on a busy machine with 32 AMD EPYC cores. They took 212 µs an operation. The rooflines are estimates, at 150 ns for a miss in the processor's cache.

| part | share of a node | µs on each | roofline | how that is counted |
|---|---|---|---|---|
| Reading RocksDB | 15% | 6.4 | 0.8 | One operation in 25 needs a run or a page of hashes, at 20 µs to read and unpack it. Over a third of the time went on keys that were not there |
| The collector's threads | 13% | 5.6 | 1 | Marking the held tasks and the calls in flight, once a second |
| Its barriers, in other threads | 5% | 2.2 | 0.5 | Each cycle makes the first use of every pointer slow, and here most uses are the first |
| Writes, flushes and compactions | 9% | 3.9 | 1.5 | Compressing and writing 280 bytes |
| The rules, with reading the log | 20% | 8.5 | 3 | Twenty misses |
| Write-backs on the apply threads | 3% | 1.2 | 0.3 | Encoding what has changed |
| Calls, sockets, ordering and the log | 35% | 15 | | |

## How changes were timed

A throwaway patch recorded all that one node was delivered, for 8 million tasks and two minutes at 30,000 a second. Builds replayed that on the real store, and had to reach one digest. The replay checked new ids for a fifth of the groups.
Dividing its times by five stands for saturation, since the checkpoints then come five times as seldom.

**Only builds that ran at the same moment can be compared**, and those to about 3%. One build took from 13 to 22 µs at different times. My first run with G1 took 13.8 against ZGC's 22.2 two minutes before, and that was all noise.

## Each change's own gain

| change | at 30,000 a second | saturated |
|---|---|---|
| **A filter of each group's stored keys** (`KeyFilter`), with the next row. They were not timed apart | 14.1 to 13.9 µs. On real nodes, checking new ids fell from 4.3% of the CPU to 1.1% | 21.1 to 20.6 µs. The time in reads of absent keys fell from 1.3 to 0.4, with the blocks' change too |
| Small segments of a hash index keep their pages and filters as they are written | | Not known apart: the later count of reads left out the filters |
| **Blocks of events and finished tasks go to the store as they fill** | None | 20.6 to 19.0 µs. Rows that are put or deleted singly fell from about 375 to 190 in 1,000 operations |
| Whole filters in the tables with blobs, and none in their last level. Taken out again | The apply thread from 9.6 to 9.4 µs, within the noise | |
| A session's table has marks, so a search visits no neighbour. More small segments stay cached, and a run's growth counts as room that a write-back frees | | None: 17.2 and 17.5. One hot zone went from 2.48 to 2.37 |
| Pages of hashes have their own small cache | Not timed. They would fill the filters' 512 MiB at 400 look-ups a second within minutes | |
| A read counts as slow by its wait, without its computing | Not timed. A saturated node took warm reads for slow, and spent 2 to 4% on fetching ahead | |

**The filter is not stored.** A start would have to scan all keys before it served, which is why it had been turned down. So a scan in the background makes it, once reads in vain have cost as much as the scan will.
That one rule also renews a filter that is full or stale, and spares an idle group any. A group with tens of millions of rows gets none, and pays for its given-up scans less than for its misses.

**Blocks filled the busy groups' caches**, and a write-back for room must index every claim and store every session under its own key. A block needs no undo record, since nothing stored refers to it yet.
I had meant to leave a crash's stray blocks to be overwritten. A test that compares whole stores after each crash objected, so a start deletes them.
Their batches were first an eighth of the cache. With no cache that was a write for each block, which two tests of a slow disk noticed.

All together, the saturated replay went from 19.3 to 17.5 µs, and the one at 30,000 a second from 14.1 to 14.0.

## On five nodes

`./viewq bench --load warehouse --payload 40 --backlog 5000000 --warmup 25s --duration 10s` ran once for each column, on 32 otherwise idle cores, with the first four rows and the sixth of that table. Every answer was right.

| | saturated: before | after | 30,000 a second: before | after |
|---|---|---|---|---|
| Thousands of operations a second | 111 | 146 | | |
| CPU-µs an operation | 197 | 151 | 344 | 341 |
| Of those, applying; collecting | 85; 27 | 67; 18 | 103; 6 | 100; 7 |
| A claim's p50 and p99, ms | 274; 1,030 | 204; 773 | 4.4; 8.5 | 4.4; 8.1 |
| The largest node, MiB | 2,374 | 2,188 | 2,277 | 2,102 |
| Thousands of tasks loaded a second | 188 | 270 | 281 | 336 |

**The first column is too poor.** The host took a core in that run, and the driver, which had not changed, took 53 µs against 45. By that measure the gain at saturation is a tenth, as in the replay. At 30,000 a second only the memory fell.
A run with 40 million tasks and a cold page cache did not finish its load in time, on a host that took ten cores. So that target has not been measured.

## Loading

A follower loads a task in under 5 µs, half of it applying, so 300,000 a second keep about 8 of 32 cores busy. [The pace of batches](bulk-load.md) is the limit, and not the busiest zone's thread.
Counters in five nodes showed a batch in flight for 18 ms, and a pause after 29% of them. The node with the busiest zone sent 42% of all, four at a time.

A pause outlasts the neighbour's word until one of the node's groups has a turn, which can be 50 ms. Ending it from the detector's thread loaded 303,000 tasks a second, which is within the range without. The runs beside it, of 0.4.0 and of a gradual pause, were spoiled by the host. So nothing was changed, and the aim of 1.5 times 0.4.0 is not shown.

## What did not work

Each ran beside the unchanged build. The figures are a follower's µs for an operation.

| tried | result |
|---|---|
| G1, with a goal of 10 ms | 14.9 against ZGC's 15.6, with pauses of 10 to 15 ms and 3.9 GB resident against 1.6 |
| Shenandoah, with and without generations | 16.5 and 18.2 against 15.6. Short references do not pay for its barriers |
| The compiler's usual speculation and inlining | 15.7 against 15.6. What they gain on one hot zone is lost among the misses |
| Tenuring after one cycle; other prefetching of new objects | 16.5 and 16.4 against 16.5 |
| Loading all 705 fixed objects of a group before each entry, so that their misses overlap | 16.0 against 13.3 |
| Loading only the 89 that most operations use | 17.7 and 17.7 against 18.4 and 17.9. Two percent does not pay for a list that must follow the code |

Huge pages do matter: without them it was 15.5 against 13.3.

## Why the rules were not rewritten

The plan was to rewrite the core if changes in place did not reach 0.7 of the time of 0.4.0. The replay bounds what that could give.

| a follower | apply thread | all threads |
|---|---|---|
| Each entry as it came, with four messages on average | 10.5 | 14.7 |
| Each group's entries of 50 ms together | 9.4 | 14.0 |
| Those of a second together, so that the group's own objects stay in the processor's cache | 7.8 | 12.3 |

By the profile, about half of the last 7.8 is reading RocksDB, write-backs and the check of ids, and the rules take 4. With a small backlog they take 3 on the same machine.
Rules that cost what the prototype's did would so save about 2 µs of 14. The prototype had no eviction, timers, tags, steps or budgets either.

## What stands in the way

- **A read costs 70 µs**, of which half is RocksDB finding the key and a fifth is unpacking. Every replica makes two for each cancel or update. Files of our own, with their offsets in memory, might take 25. They would need their own recovery, snapshots, forks and accounting of space.
- **The collector** takes an eighth of a saturated node, though only about 210 MB is live. It runs once a second because the heap is kept small. More room would trade memory for CPU, and a bulk load allocates as fast as saturation does, so no rule that I found could tell them apart.
- **At 30,000 a second the groups are cold.** A turn has one or two messages, and fetches about a hundred objects and their code again. Applying then takes 20 µs on each node, against 13 at saturation. Followers could gather for longer, but a waiting claim in the group ends that.
- **Nothing else is above 3%** of the apply thread.
