# The apply path

Topic: Speed and overload

## The problem

Every replica applies every operation, so a microsecond here costs the cluster five. Five nodes spent
over 100 CPU-seconds on a million operations, and the goal was 43. That leaves about 3 µs for a follower's
state machine, with its store and its garbage. It took 12. One hot queue is bound by one apply thread.

## How it was measured

`scripts/bench-apply`, which [the manual](../measurements/measured-performance.md#the-state-machine) describes. The machine
(32 AMD EPYC cores, one 32 MiB L3 cache) had a load average of 20 to 70 from other work. That makes every
cache miss dearer, and one build varied from 3.4 to 5.7 µs. **So only runs made at the same time can be
compared.** Counts and bytes do not depend on the load.

Before and after, side by side on 64 queues, in CPU microseconds an operation. The first figure of 12 was
taken at a busier moment.

| | before | after |
|---|---|---|
| a follower's apply thread | 6.5 | 3.3 |
| collector | 1.0 | 0.2 |
| store's writers | 0.8 | 0.7 |
| flushes and compactions | 0.3 | 0.5 |
| **a follower** | **8.7** | **4.5** |
| bytes allocated | 3,098 | 1,490 |
| the apply thread of the replica that answers | 12.3 | 6.3 |

## What the profiles said

The first guess was protobuf and RocksDB, and they were about a quarter. The rest was waiting for memory: a
miss cost about 200 ns, a look-up in the cache was a chain of six, and an operation made a dozen look-ups.
And each object that outlived a young collection cost the collector several misses more.

## What was kept

1. **Keys remember their rows.** Index pages, queues and tasks already kept the keys of what they point at.
   Each key now keeps its place in the cache too, so following it is not a search. No caller changed.
2. **Claims are indexed only if they last** (`FreshClaims`). A claimed task is in three indexes, and most
   are completed before anyone reads one. They wait in a list for 250 ms, or until a read, a timer or a
   write-back needs the indexes. The price: replicas no longer store identical pages, only identical contents.
3. **One replica looks up a new id** (`RecentKeys`). Two misses in RocksDB were a fifth of every replica's thread.
   The sender now makes them, and writes in the message at which ticket the ids were free. The others check
   a fixed table of hashes for a task created since, and ask the store only if it cannot rule that out.
   The price: the others no longer check the sender's store. Damage there is thrown, never read as a miss.
4. **No look-up while all rows of a kind are cached** (`Census`), which is so for a small backlog.
5. **A flat log.** Enqueues, claims and completions are read in place into records. Parsing was 10%.
6. **Packed rows.** Finished tasks wait for their write-back as bytes in one array, which is handed to the
   store whole. A first try kept a map of them instead: the collector took 2.2 to 2.8 µs, and then 0.2.
   The tasks of a backlog that outgrows the cache are packed too, and so are its cold index pages.
7. **Results leave at once**, 256 KiB at a time. They used to fill their cache about every second, and force
   a write-back of all the group's sessions and tasks. A group's writes now queue instead of waiting.
8. **Milestones.** Only every eighth result joins a session's list of jumps, so the others touch one small
   object. A retry of an old result reads up to seven more records.
9. **Pages that drain without moving**, try their ends first, and stay seven eighths full when filled in order.

Earlier steps, measured with a throwaway harness, took the thread from 27 to 13 µs: ranks in flat arrays,
writes in the background, cache shares that follow the load, and no `Reply` built on followers.

## What was not

| option | finding |
|---|---|
| Touching all of a delivery's sessions and tasks first, so that the misses overlap | Look-ups stayed at 24% of the thread, with eight messages a delivery. |
| `multiGet` for the ids of a large enqueue | Not run. RocksDB's Java binding returns null for a key whose read failed, so a damaged block would pass for a free id. The form that returns statuses builds an object for each key in native code. |
| A hash table of our own for cached rows | Not built. It would save one miss in five, and lose `HashMap`'s trees, which keep ids that are chosen to collide from making look-ups linear. |
| Protobuf's full runtime | It took 18.5 to 15.7 µs at the time, but the client shares the messages and is meant for Android. |
| Huge pages | ZGC's heap is shared memory, for which this machine has them off. Side by side, the thread took 3.4 µs under ZGC, 3.4 under Shenandoah with them and 2.6 under G1 with them. G1's median pause was 48 ms on busy cores. |

## Trade-offs

Each alternative was run once, so small differences mean nothing.

| choice | kept | the alternative |
|---|---|---|
| Write back, or write through | A follower takes 4.5 µs. A write-back holds its group for about 2 ms, and a saturated hot queue for up to 37. | Writing after each delivery of eight messages: 50 µs, half of it in the store's writers. No pause is over 0.1 ms. |
| Results in RocksDB, or in files of our own | They are in blob files, which are already time-ordered, written once and deleted whole. | Not built, but bounded: with results thrown away, flushes fell from 0.45 to 0.15 µs and nothing else gained. Files of our own would still pay for writing them, and need their own snapshots and recovery. |
| Payloads of 64 KiB in table files, or in blob files | Loading took 275 µs a task, and an operation 188. | 226 and 181. Compaction halved in the load only, since blob files must be rewritten to free payloads that die out of order. Not worth a second way to hold disk space. |
| Cold index pages as objects, or packed | With random priorities over two million tasks, a task loaded took 20 µs and an operation 21. | 43 and 41, though at another time. The collector took 16 and 10 of those, and now 4 and 3. |

The runs with large payloads also showed RocksDB slowing all writes to 16 MB/s whenever three memtables
waited. It does so only if it may have more than three, so it now may not.

## Long runs on followers

At saturation the apply threads are half of a node's CPU, and a session's row is nearly a quarter of theirs. A follower applies
4 KiB at a time, so each session has left the processor's cache before its next operation. Commit 4591543 let an idle
follower gather 256 KiB, or 250 ms, and apply up to 1,024 deliveries in a turn. The guess was a sixth less CPU.

| `bench/compare`, 64 queues, in turn on an idle machine | operations a second | CPU-s per million |
|---|---|---|
| **4 KiB, or 50 ms** | 525,000; 529,000; 577,000 | 41.6; 42.0; 37.9 |
| 256 KiB, or 250 ms | 546,000; 545,000; 555,000 | 39.7; 40.2; 37.8 |

That is within the spread, and an earlier form gained nothing at 30,000 a second. An heir would have had up to 250 ms of
deliveries to apply before its first answer, so it was taken out.

## What is left

A follower's thread mostly waits for three things: the session (20%), the task that a claim takes (15%) and
the one that a completion names (10%). The replica that answers takes about twice as long, and a fifth of
that is its look-ups of ids. [A bulk load](bulk-load.md#compaction-and-the-look-ups) avoids most of them. Untried:

- Building replies and encoding messages on other threads, which would help one hot queue.
- A deep backlog costs each task a put, a read and a delete. Tasks could be stored in their index pages.

## With a node's options and a warehouse's devices

The figures above flatter a node. The benchmark lacked the node's trap limits, and had 4,096 devices, whose sessions stay in the processor's cache. It now takes its options from the launcher, and
`-Dshape=warehouse` has 40,000 devices. With a million tasks, side by side on 32 busy cores, once each:

| | the node's options | without the trap limits |
|---|---|---|
| A follower's apply thread, µs an operation | 22.7 | 20.7 |
| Its collector, store writers, flushes and compactions | 11.0 | 11.1 |
| Bytes that it allocates | 3,940 | 3,695 |
| The apply thread that answers, µs | 37.1 | 33.3 |

The follower's profile is flat. These shares overlap a little:

| part | share of the thread |
|---|---|
| Finding cached rows | 15% |
| Reading RocksDB, mostly for the 2% of operations that name a task | 11% |
| Events, half of it finding their zones', queues' and workers' names | 9% |
| Write-backs | 7% |
| Copying names into keys and rows | 6% |
| Decoding the log | 4% |

No place allocates more than 6% of the bytes. On the thread that answers, working out the sizes of protobuf messages is an eighth of `Service`'s time. That goes by reflection, since the generated classes are still the lite ones.
A node does most of it on its client threads.

**The roofline, as an estimate.** An operation must reach a session, a task and a queue's page: about ten cache misses of 200 ns, and some 300 bytes of result, event and task. That is 2 to 3 µs, an eighth of today's.
The rest is chains of objects: a row is six misses away, and each name two more. Removing any one item gains a few percent, so none was tried. Going near the roofline needs names as numbers, and sessions and tasks in flat arrays.

## On five nodes, against 0.2.0

The warehouse load with a million tasks, on a quiet machine, three runs of each in turn.

| | 0.2.0 | 1f924158 |
|---|---|---|
| CPU-µs an operation | 519; 511; 495 | 594; 540; 548 |
| A node's apply threads, cores | 1.04 | 1.20 |
| Its collector, cores | 0.05 | 0.24 |
| Saturated, thousands of operations a second, with 2.5 cores applying in both | 268; 354; 333 | 291; 280; 287 |

So applying has become dearer, not cheaper. Events explain about half of that, going by the profile. To reach 341 µs in all, applying and collecting must fall from 240 to about 100. In this order, with estimates of what each takes off applying:

1. Keep one object for each zone, queue and worker, with its bytes and its place in the open block of events, and decode log messages straight to those. That removes most copying, hashing and look-ups of names: 15 to 20%.
2. Find a session by the number in its name, in a flat table: 6%.
3. Claim straight from a run. Today the task first gets a row and an offer in the index, which the claim then removes: up to 10%.
4. Drop the trap limits, once a failover no longer needs them: 10%, as measured above.
5. Rehearse only while reads are slow, so that a warm node does not pay for [reading ahead](reading-ahead.md).

Those would not quite halve it. The rest needs tasks in flat arrays.

## Working through that list

[Reading ahead only while reads are slow](reading-ahead.md#only-while-reads-are-slow) and [carrying busy rows](carried-rows.md) came first, and gave the most. Neither the second nor its cause was on the list.
A profile of real nodes showed it at once.

Each row below is a pair of runs made at the same time, on a busy Xeon: `scripts/bench-apply -Dshape=warehouse -Dbacklog=1000000 -Doperations=1800000 -Dlog=FILE`.
One build took 12.4 and 15.4 µs two minutes apart, so rows cannot be compared with each other. Every run reached the digests of the build that made the log.

| change | a follower's apply thread, µs | bytes allocated |
|---|---|---|
| Cached rows in a flat table (`SlotTable`), and each key made once an operation (`KeyMaker`) | 17.1 to 16.6 | 3,970 to 3,720 |
| Flat tables for events' names and recent hashes, no map or lambda for each operation, and the JDK's encoding of names | 17.2 to 16.1 | 3,730 to 3,700 |
| A task that passes the whole backlog gets a row, not a run of its own | 16.1 to 15.4 | 3,700 to 3,560 |
| Claiming straight from a run, which is indexed only when it is read | 14.9 to 14.0 | 3,570 to 3,390 |
| Ids stay bytes in events and results, and a queue keeps its open runs at hand | 16.0 to 15.6 | 3,400 to 3,050 |

| not kept | finding |
|---|---|
| Touching 16 operations' sessions, queues and tasks in stages, so that the misses overlap | 15.5 to 14.9 µs. Look-ups fell from 11.6% of the thread to 3.9%, and touching took 9.6%. Real deliveries are smaller than the benchmark's, and would first have to be gathered. |
| Whole filters and indexes in the tables with blobs, and LZ4 in their level 0 | Applying went from 15.5 to 15.4 µs, and flushes from 1.8 to 1.45, for 13% more bytes written. |
| Putting pages of hashes in the cache as they are written | 17.0 to 16.9 µs. Reading them fell from 2.5% of the thread to 0.6%, and the writers took a little more. |
| No trap limits | 15.8 to 14.7 µs. They are there for failovers. |
| Generational Shenandoah, which can have huge pages and short references here | 15.8 to 15.4 µs, and the collector took 2.3 instead of 1.0. I had expected a quarter less. Perhaps the host backs the guest with small pages. |

### All together

The build before all of this and the one after, at the same time, at a load average of about 100. The aim was 8 µs and under 1 KB, with half the background work. **Only the last was met.**

| a follower, for one operation | before | after |
|---|---|---|
| Its apply thread, µs | 23.9 | 17.0 |
| The collector, the store's threads, flushes and compactions, µs | 14.2 | 5.6 |
| Bytes allocated, of which the benchmark's own reading is about 200 | 4,290 | 3,040 |
| Bytes written | 203 | 204 |
| For one task of a bulk load: the apply thread, µs; bytes allocated | 5.7; 1,840 | 5.2; 1,630 |

### What is left now

On three real nodes at 15,000 operations a second, a throwaway patch timed each message by its place in its group's turn. The first took 25 to 30 µs, the second 18 to 22, and those after the sixteenth 12 or 13.
So about 15 µs of a turn is fetching the group's own objects and the code. Followers share that among a tick's deliveries, but on the replica that answers, over half of the operations come first in their turn.

| part of a follower's thread | share | what would remove it |
|---|---|---|
| Reading RocksDB, mostly for the 2% of operations that name a task | 15% | Runs in files of our own, uncompressed or in smaller pieces. Finding the key is as dear as reading the blob |
| `SlotTable.get` | 11% | A session that is one stretch of an array. It is still nine objects or cells, and each miss costs about 200 ns here |
| Write-backs | 10% | Rarer checkpoints, at the price of longer restarts |
| Events | 6% | Names as numbers |

Sessions and tasks are still objects, and names still strings. Numbering names would reach into every rule of the board. A table of sessions by number that only points at the same objects was estimated at 3 to 5%, and not built.

A bulk load of five million tasks on three nodes ran at 339,000 a second in one run, with a third of a core applying on each. So applying's CPU does not bound it; the four batches in flight probably do. Near its end 0.5 to 18% of batches were paused for lag.
