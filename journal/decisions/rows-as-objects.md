# Rows that are their own slots, and names that stay bytes

Topic: Speed and overload

## The problem

A follower of release 0.4.0 allocated 2,370 bytes for an enqueue, claim or completion, and the state machine was over a third of a saturated cluster's CPU.
A task was nine objects. Every name was decoded, hashed and encoded again at each step, and each change of a row weighed it anew.
A throwaway state machine of plain objects, with lists in place of trees and no eviction, applied the same logs in 0.45 of the time. The aim was half of a follower's whole CPU, and under 900 bytes, with no new format and one implementation of each rule.

This page is about the rows and the task board. Reading the log, sessions, results and events changed at the same time.

## The design

| question | chosen | not chosen, and why |
|---|---|---|
| What stands for a zone or worker? | A `Name`: bytes, a hash, and the text once it is asked for. A small table of fixed size shares the zones' | One object for each, counted by its users. A missed release leaks, and a name has no state that needs one owner |
| How does a task reach its queue and lock? | Through keys that remember their rows | Direct pointers, with parents pinned while they have cached children. That saves one load, and every place that evicts would have to know of pins |
| What does an index point at? | The task's key | The task. A cached page would keep 64 evicted tasks and their payloads on the heap |
| Which keys may remember a row? | Its own, and one other, which must have come twice | All, as before. The slot now *is* the row, so a forgotten key would keep all of it. Remembering keys that serve one look-up cost 1.2% of the answering thread, and kept them from the collector |
| When is a row weighed? | As it enters. Pages report their growth, and a task with a reason is weighed at each change | At each change, through an interface call |
| Does a queue keep its first and last leaf? | No | Branches count the entries below them, so every change must visit the root anyway. All three visits of a task to its queue's tree take 6% of a follower's apply thread |

A root page keeps its key as its tree grows and shrinks, so it swaps its contents with a child instead of being put under another key.

## Each change's own gain

Builds from before and after each commit replayed the same logs of `scripts/bench-apply -Doperations=3000000`, side by side on four cores each of an idle machine with 32 AMD EPYC cores, twice.
**Means differed by up to a third between two runs of one build.** So the table has the tenth percentile of slices of 10,000 operations, which is steadier but leaves out write-backs. All are µs an operation on the apply thread.

| change | plain: before | after | warehouse: before | after | bytes, plain and warehouse |
|---|---|---|---|---|---|
| Own slots, names, locks' handles, claims by queue key (430a97f8) | 2.95; 2.72 | 2.85; 2.58 | 6.28; 6.61 | 6.13; 6.37 | −90, −160 |
| Recent hashes bucketed only for a look-up, small filters of new ids, runs written in place, no volatile writes (2826a3f6) | 2.71; 2.46 | 2.47; 2.53 | 6.78; 5.80 | 5.64; 5.74 | −35, −120 |
| No offer of a lock that is being taken, `equals` by hand, moves on a page's shorter side (a837d4ad) | 1.81; 1.88 | 1.75; 1.69 | 4.64; 4.52 | 4.29; 4.90 | 0, −35 |

Each is a few percent, at the edge of the noise. The first was measured while its callers still turned strings into names, which took 10% of `TaskBoard.apply`. Its worth is that the log could then be applied without making strings.
Smaller changes are known only by their share in a profile:

| what went | its share before |
|---|---|
| A miss in the table of recent hashes, for each finished task | 2.7% of the apply thread, plain |
| A miss in a filter of 64 KiB, for each new id. The filters now begin at 1 KiB, and grow with the senders' lag | 1.4% |
| Offering a lock's next task, and withdrawing it at once | 16% of the time in locks, on `./viewq bench` |
| The `equals` that Java generates for a record. Without the compiler's speculation it is a tree of method handles that is not inlined | 2.8% of `TaskBoard.apply` there |
| Rewriting a run that a recall was about to empty; building the tag's key at each step | 6% and 5% of a recall |
| Asking the store for the holder of a lock that has just left a run | 14% of the recall scenario's bulk work |
| Branches in a filter's test, and merges of segments under 64,000 hashes | A tenth of the sender's check of an id, and a sixth of adding one |

**A saturated group's write-backs now carry its claims.** Blocks of events and finished tasks filled its cache every second, and a write-back for room carried no row. So all its claims were indexed, only to be completed moments later, and the slices often lost the race and ended in one long step.
It now carries if such blocks are half of what is unwritten, and a slice does not count their size. On one zone with 4,096 devices, write-backs and taking claims out of the indexes fell from 7.8% of the apply thread to 2.7%. The totals of one pair of runs did not differ beyond the noise.

## All together

These include the changes to reading the log and to the store. The start and the end of the work replayed the same logs side by side on a busy machine, with the heap touched beforehand. They are a follower's whole CPU.

| load | µs before | after | ratio | bytes before | after |
|---|---|---|---|---|---|
| Plain | 9.2; 5.6 | 5.0; 3.5 | 0.54; 0.62 | 2,370 | 898 |
| Warehouse | 16.7; 12.7 | 12.0; 10.2 | 0.72; 0.80 | 3,160 | 1,375 |
| Warehouse, backlog of 2 million | 17.9 | 13.5 | 0.76 | 3,520 | 1,760 |
| Loading that backlog, for each task | 4.8 | 3.7 | 0.77 | 1,680 | 1,130 |

**Only the plain load's allocation meets the aim.** On the idle machine, before the store's changes, the ratios were worse: 0.92 and 0.69 plain, 0.82 and 0.84 on the warehouse load, and 0.9 on the deep backlog. The benchmark's own reading is 200 of the bytes.

On a store in memory, a recall of 50,000 tasks took 2.2 µs a task by tag, against 3.1, and 1.9 by queue, against 3.6. Reprioritising took 3.9 against 5.2.
`bench/wide` on three nodes loaded a million tasks only 1.07 times as fast.

One node alone took 40 million tasks and then 8,000 operations a second from all 17,000 clients, with its files dropped from the page cache. Other work on the machine differed greatly between the runs, so they settle nothing about speed.

| | before | after, profiled while loading | after |
|---|---|---|---|
| Thousands of tasks loaded a second | 134 | 130 | 265 |
| Most memory, MiB | 3,217 | 3,661 | 2,803 |
| A claim's 99th percentile, ms | 54 | 312 | 147 |

In the profiled run, about 550 MB of the heap was live, so the rows stay within their budget. The rest is what the heap grew to during the load.

## What did not work

| tried | result |
|---|---|
| The cache's rings as circular arrays, since unlinking a row misses on both neighbours (3% of the profile) | Plain 1.74; 1.75 against 1.75; 1.69, and 40 more bytes on the warehouse load. Dropped |
| 14 bits an entry in small segments' filters, not 10 | The sender's reads stayed at 14% of its check. Each page is read once for a merge anyway |
| LZ4 for runs and finished tasks | The follower took 13.2 µs against 13.5 on a backlog of 2 million, for 30% more disk |
| The compiler's usual speculation and inlining | At most a tenth faster on one hot zone. It [costs failovers](first-failover.md) far more |

**The wrong guess was that cache misses were nearly all.** The first profiles came from a crowded machine, where a follower took 8 µs and most samples sat on loads.
On one zone whose state fits the cache, 0.4.0 still takes 2.0 µs and this build 1.5. That time is spread over a hundred methods, none above 6%.

## What is left

On the warehouse load, the store's threads and the collector take a third of a follower. Cancels and updates by id are one operation in fifty, and a seventh of the apply thread: each reads a block, at about 60 µs. Write-backs are a twelfth.
A state machine that cost nothing else would therefore leave about 0.4 of the former time, which is why the core was not rewritten.

In a deep backlog, asking RocksDB for tasks and locks that have no row took 3% of a node. A filter of the uncached keys would spare that, but a start would have to scan them all to fill it. [A later one](deep-backlog-reads.md) is filled in the background.
