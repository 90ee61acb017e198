# The apply path

## The problem

Five nodes on a quiet 32-core machine did 113,000 to 149,000 operations a second, at about 35 µs of CPU
for each operation on each replica. The goal is 8. Under `viewq bench` the apply threads were a node's
largest cost once its code was compiled, and a write-back stopped all the groups of its thread.

## How it was measured

A throwaway harness replayed a recorded log into 64 dispatchers on one thread, as a follower, on the
node's RocksDB, with ZGC and the default caches. The log had the bench's mix: 16,384 devices in 256 zones
by a Zipf law, 200-byte payloads, ids chosen by the client, a lock on 10% of tasks, 200,000 operations
for each second of group time, and a checkpoint every 5 seconds. Each delivery had one message, for a
random group, which is the worst case for locality.

The machine (32 AMD EPYC cores, one 32 MiB L3 cache) had a load average of 80 to 160 from other work.
That makes every cache miss dearer, and one build varied from 13 to 17 µs. **So only rows that ran at the
same time can be compared**, and none is the product's speed. Counts and bytes do not depend on the load.
Waits and throughput on a quiet machine were not measured.

## Before and after

Times are CPU microseconds an operation. Each backlog's columns ran side by side, once.

| | 10,000 tasks: before | all but the shares | after | 2 million: before | after |
|---|---|---|---|---|---|
| apply thread | 27.2 | 16.2 | 13.1 | 55.5 | 36.9 |
| of that, write-backs | 5.4 | 1.6 | 0.8 | 11.1 | 3.4 |
| store's writers | | 3.5 | 1.6 | | 4.7 |
| flushes and compactions | 0.7 | 0.9 | 0.6 | 3.8 | 4.0 |
| collector | 4.5 | 1.5 | 1.7 | 17.4 | 6.5 |
| **total** | **32.3** | **22.0** | **17.0** | **76.6** | **52.1** |
| bytes allocated | 4,681 | 4,140 | 3,807 | 5,624 | 4,697 |
| store look-ups | 0.85 | 0.75 | 0.64 | 1.29 | 0.99 |
| rows written | 1.21 | 1.16 | 0.58 | 1.97 | 1.41 |
| a write-back's pause, median, ms | 15.1 | 5.3 | 3.4 | 13.0 | 6.6 |
| the longest, ms | 31 | 11 | 33 | 46 | 75 |

## What the profile said

The guess was protobuf and RocksDB. The first profile showed mostly waiting for memory: 13% of the
thread in `HashMap.getNode`, 13% in following pointers from index pages to ranks, 4% in a session's chain
and 4% in relinking the list of recently used rows. Write-backs took 20% and store look-ups 14%.

## What was kept

The first four were measured together: 26.8 to 20.0 µs on the apply thread, and 5.7 to 1.6 in the collector.

1. **Flat rows.** An index page keeps its ranks in one `long[]`, and so does a session's chain. A read
   marks its row for a second chance instead of moving it in a list.
2. **Cold rows leave.** Finished tasks, blocks of results and deletions are dropped from the cache as soon
   as they are written. They used to crowd out live tasks, and to be copied by the collector. A finished
   task is one array from the start. The price is that a retry of a written result reads the store.
3. **Writes in the background.** The apply thread only encodes; another sorts and inserts, and until then
   look-ups are answered from the pending write. It saves no CPU, but took two thirds off the median pause.
   Writing back in slices was not built, since a checkpoint must be one consistent state.
4. **Cache shares by load.** The busiest group had 6 MiB like any other, too little for its 2,700 devices,
   so it kept writing and rereading their sessions. Half of the cache now follows the load. That halved the
   rows written. The price is a longer pause for that one group, which encodes more at once; unwritten rows
   are capped at 32 MiB a cache to bound it.
5. **Fewer keys.** Tasks share their queue's names and key, a queue keeps the keys of its two busy indexes,
   and keys are hashed a word at a time: 19.1 to 17.4 µs, and 390 bytes less.
6. **No `Reply` on followers.** Results of enqueues, claims and completions are records, stored in the
   rows' own encoding, and only the sender builds a message: 19.7 and 20.6 to 16.2 and 17.1 µs.

## What was not

| option | finding |
|---|---|
| Huge pages, in case the misses were the TLB's | Under G1, 18.3 against 15.6 µs, but the collector went from 0.7 to 2.5. ZGC, in the same round and without them, took 16.9 and 2.1. One run each: no clear gain. |
| Protobuf's full runtime, whose code is generated instead of reflective | Before step 6: 18.4 and 18.7 to 15.4 and 16.1 µs, with 700 bytes more allocated. The client shares the messages and is meant for Android, so step 6 took that gain another way. It might still help the threads that parse requests. |
| A hash table of our own, without map entries | Not built. It would save one miss in four, and lose `HashMap`'s trees, which keep ids that are chosen to collide from making look-ups linear. |

## What is left

The profile is now flat. Keeping the indexes is about 30% of the thread, finding the session 13%, finding
the task 10%, the look-up among finished tasks 5%, parsing the request 6% and write-backs 4%. Untried:

- One hot queue is bound by its one apply thread: 55,000 operations a second with 4,096 devices, profiled,
  at a load average of 36. Look-ups in the cache's maps were 28% of that thread, RocksDB's 12% and parsing
  10%. Pages could point straight at their cached children, and other threads could parse.
- A claimed task is in three indexes: its holder's, its queue's and that of leases. The last two could be one.
- Each new id that a client chose misses twice in RocksDB. On real nodes that was 13% of the apply threads.
- With a deep backlog, new tasks stay cached after they are written, though no claim will want them for long.
- On starved nodes the JIT compiler was still 41% of all CPU between 20 and 40 seconds after the start, so
  a short bench measures it too.
