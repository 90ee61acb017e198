# The second day

Topic: Tasks and storage

## The problem

A day at the warehouse's rate adds 860 million finished tasks, and every new id is checked against them. No run had had more than a few million.
One thread would need over an hour to finish 200 million, so `scripts/bench-apply -Dfinished=N` first makes a *history*: it finishes tasks in batches, on seven threads,
with a checkpoint every five seconds of group time. `-Dkeep=DIR` keeps that store for later runs, and `-Didle=SECONDS` lets time pass before they begin.

All runs had `-Dshape=warehouse -Dpayload=40 -Drate=30000` and a backlog of 10,000, on 32 shared AMD EPYC cores at a load average of 20 to 90, with every file in the page cache. Each was made once.

## The store as it ages

The history had 205 million tasks, which is 5.7 hours. Its first 125 million were skewed over the zones by Zipf's law. The busiest group then set too slow a pace, so the rest were spread evenly over the groups.

| million finished | `ARCHIVE`, MB | `HASHES`, MB, and how much is dead | files | bytes written for each task |
|---|---|---|---|---|
| 20 | 426 | 266, 118 | 245 | 457 |
| 60 | 1,283 | 716, 279 | 365 | 513 |
| 120 | 2,572 | 1,661, 791 | 608 | 529 |
| 205 | 4,414 | 2,477, 1,021 | 773 | 507 |

So a finished task takes 21.5 bytes, and 7 to 14 in the index. A whole day would be about 30 GB in 3,000 files, which is an extrapolation.

## What an operation costs

4.5 million operations, or 150 s of group time, at commit `cf6a744`. The five runs ran side by side. One node sends all 64 groups' operations, which a real one does for a fifth of them.

| | a new store | 205 million finished | the same, in the heap of a 4 GiB machine | the oldest 27 million expire | all expire at once |
|---|---|---|---|---|---|
| The sender's apply thread, µs | 11.8 | 19.3 | 26.5 | 17.8 | 14.8 |
| A follower in all, µs | 8.1 | 13.3 | 16.9 | 13.1 | 8.5 |
| Its apply thread, µs | 6.3 | 9.9 | 11.8 | 9.5 | 6.2 |
| Bytes that it writes | 94 | 137 | 134 | 140 | 103 |
| Its longest write-back, ms of CPU | 11 | 8 | 11 | 9 | 24 |
| Its longest delivery, ms | 5 | 12 | 10 | 14 | 8 |
| Opening its store and groups, ms | 37 | 146 | 126 | 118 | 133 |
| Files at the end | 72 | 791 | 792 | 682 | 114 |

The sender's longest delivery was 49 ms on the new store and 88 to 116 ms on the others, and its longest write-back 33 to 66 ms. It runs first, so those include a cold JVM.

At 30,000 operations a second, the age costs a follower 0.16 cores and 1.3 MB/s. The merging of the index was suspected, but a profile showed look-ups. Each cancellation and update in this load names
a task of the backlog, and those had finished hours before. Finding them in the archive took a fifth of the follower's apply thread. The sender also spent three tenths on checking new ids and locks.

## Expiry

Dropping stalls nothing, since it is one range deletion for each group. When all expired at once, 7 GB had left the disk within the run.
The oldest 27 million were still there at its end. RocksDB learns that a blob is dead only when the deletion meets its key in the last level, and a few small deletions do not push it there.
The `Reclaimer` does, at a pace that rewrites 64 KiB of keys a second. In a longer run their 0.5 GB went about seven minutes after the drop.

## Not measured

A whole day's 860 million, whose filters take 1.1 GB and so do not fit a small node's cache even in fifths; look-ups that miss the page cache; and a deep backlog together with more than 36 million finished tasks, for which see
[blob-files.md](blob-files.md#200-million-tasks-on-24-gb).
