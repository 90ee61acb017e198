# A deep backlog, measured

What [runs](../decisions/runs.md), [the hash index](../decisions/hash-index.md) and [blob files](../decisions/blob-files.md) came to, against 0.1.0 (7b5c2d2). No run had a wrong answer.

## Five real machines

Five servers and four load machines, each with 8 AMD EPYC cores, 32 GiB and 24 GB of free disk, on shared hosts. Round trips were 3 to 5 ms, and about 20 at p99. Tunnels took up to 0.7 of a
core on each machine, which is not counted. Up to 0.9 of a server's cores was stolen in the small runs, and up to 0.35 in the deep ones. Two servers were clearly slower than the rest, and one of those sequenced the three busiest zones.
The load was the warehouse's, with 40,000 devices and 40-byte payloads. Each figure is a minute's, and cores and bytes are means over the nodes.

| build | tasks | file cache | cores a node | MB/s written | claim p50, ms | claim p99, ms |
|---|---|---|---|---|---|---|
| 0.1.0 | 10,000 | Ample | 2.77; 2.78; 2.76 | 19; 21; 18 | 17; 18; 17 | 59; 56; 64 |
| 0.1.0 | 126 million | Ample | 4.72; 4.77; 4.81 | 52; 51; 55 | 31 | Over 6,000: it did not keep up |
| b833664, one node with 4 GiB | 10,000 | Ample | 3.11; 3.18; 3.28 | 18; 18; 15 | 18; 17; 18 | 69; 56; 91 |
| The same | 203 million | 1 GiB | 4.03; 4.01; 4.08 | 17; 17; 17 | 34; 38; 35 | 1,359; 2,935; 4,203 |
| With a heap of 5 GiB, all nodes alike | 10,000 | Ample | 2.80; 2.86; 2.88 | 19; 19; 17 | 12; 14; 14 | 44; 41; 48 |
| **The same**, after 27 minutes of load | 203 million | 1 GiB | 3.60; 3.57; 3.63 | 19; 20; 19 | 25; 20; 20 | 381; 226; 419 |

So a deep backlog takes **1.26 times the CPU** (the target is 1.25), **1.05 times the writes** (1.4) and **8.6 times the p99** (1.5).

The deep runs fall short of the full load in three ways. The devices' queues had 171 million tasks, and 32 million more lay in other queues, because the load was too slow (see below). Operations by id drew
from the first 50 million. And the churn was under half an hour. 0.1.0 filled the disk before 200 million.

| also | 0.1.0, 126 million | b833664, 203 million |
|---|---|---|
| The store, bytes a task | 130 | 76 |
| Saturation, thousands of operations a second | 42; 45; 48 | 67; 66; 62, with the small file cache and one node of 4 GiB |
| Loading, tasks a second over the first minutes | 153,000 | 226,000. One load machine's bystanders had a p99 of 81 ms |
| A killed node is ready, under load, s | 29; 21; 38 | 12; 20; 109. Once with the larger heap: 20 |
| Ready after a stop of all five, with no load, s | | 3.8 to 6.5, with the larger heap |
| Peak resident memory on the machine of 4 GiB | | 1.46 GiB |

Five more servers, with 2 cores and 5 million tasks, had their power cut: one, two, and four times all five, once during the bulk load. The checker had no complaint about 1.7 million operations, and all replicas ended with equal digests.

### What the runs showed

**The collector.** With a deep backlog the two caches and the connections held about 1.4 GiB of the 2.25 that a heap of 3 GiB aims for. A collection began every 1.8 s instead of every 5, and the busiest groups fell behind on the slower nodes.
The heap may now reach 5 GiB, with the caches no larger. That took the busiest node's collector from 0.66 cores to 0.20. The node of 4 GiB was made ordinary at the same time, so the gain in p99 is not the heap's alone.
That node had spent 0.9 cores on collecting even with a small backlog, and 1.3 with the deep one. It has memory to spare for a larger heap.

**What is left of the tail** has not been traced. A deep node's apply threads take about 1.8 cores, against 1.1. A profile puts the difference in many small things that miss the processor's cache: leaving a run, joining one, and operations by id.
RocksDB is 6% of it. A node makes about 2,000 disk reads a second, of 0.1 to 0.3 ms each. The busiest zone has a sixth of the load on one thread, so it has little room on a slow machine. Two suspects come from reading the code:

- A follower's turn is 64 entries, and its next may wait 20 ms although threads are idle. Followers stayed behind with their apply threads half busy.
- A replica that is further behind than the log's tail in memory reads its entries one at a time, and with a small file cache each is a disk read. That may be why one restart took 109 s, during which the longest wait was 95 s.

**One group loads only about 13,000 tasks a second** on the slower server, when it shares that node's four batches in flight with two other busy groups. The busiest zone has 33 million of the 200, so the whole load would have taken 45 minutes.
A quarter of the sender's time goes to reaching filters, through two hash maps for each segment. Its threads were half idle, which was not traced.

## One quiet machine

Five nodes and the drivers on one machine with 32 AMD EPYC cores, with 40 million tasks. This is a single run at c0d071f, on a busy host. The figures of 0.1.0 are from [earlier runs](../decisions/runs.md#the-whole-node) with 10 million, so the two were not taken in turn.

| measure | 0.1.0 | c0d071f |
|---|---|---|
| Tasks loaded a second | 127,000 to 137,000 | 316,000 |
| Bystanders' claim p99 meanwhile, ms | 2,200 to 3,400 | 52 |
| Operations a second at saturation | 54,000 to 69,000 | 143,000 |
| A wiped node votes again, s | 53, [on a crowded machine](../decisions/state-transfer.md) | 23.5, with a p99 of 0.7 times normal |

## Shapes

`scripts/bench-apply -Drate=30000 -Dpayload=200`, with 2 million tasks unless stated, on a quiet machine with 32 AMD EPYC cores. Ten shapes ran side by side, and the builds in turn, three times each. These are medians, as 0.1.0 and then 4a15acc.
The first three columns are a follower's, and the last is the apply thread's of the node that answers.

| shape | µs to load a task | µs an operation | bytes an operation | answering, µs |
|---|---|---|---|---|
| Warehouse, 10,000 | | 6.9, 6.9 | 184, 157 | 10.2, 9.9 |
| Warehouse, 4 million | 10.0, 6.4 | 44.7, 12.4 | 1,853, 250 | 27.7, 15.4 |
| Plain | 6.5, 6.4 | 22.1, 7.7 | 633, 175 | 17.4, 12.6 |
| A lock for each task | 15.2, 6.9 | 35.3, 8.2 | 819, 191 | 27.7, 16.0 |
| Cancelled | 8.1, 7.6 | 6.5, 4.7 | 162, 131 | 7.4, 6.8 |
| A priority for each task | 10.6, 11.1 | 31.9, 30.6 | 782, 640 | 23.8, 23.1 |
| 100,000 queues | 8.7, 9.2 | 27.2, 26.1 | 608, 446 | 24.6, 28.2 |
| Delayed | 6.4, 6.3 | 6.3, 7.4 | 285, 370 | 12.3, 12.7 |
| 12,800 payloads of 64 KiB | 281, 357 | 270, 237 | 115,000, 43,000 | 86, 116 |

The benchmark then took a pause in a load for its end, and loaded the rest while it timed the operations. That can have flattered the new loads and burdened its operations.
Large payloads were also still written twice. With both mended, the last two shapes ran again, old and new side by side on a busy machine:

| shape | build | µs to load a task | µs an operation | bytes an operation | answering, µs |
|---|---|---|---|---|---|
| Delayed | 0.1.0 | 6.6; 6.8; 7.1 | 6.6; 7.6; 8.8 | 285 to 306 | 12.1; 13.0; 15.5 |
| | 34bac7a | 5.1; 5.2; 6.2 | 6.2; 7.8; 10.3 | 371 | 14.9; 14.9; 15.7 |
| 64 KiB | 0.1.0 | 248; 250; 290 | 260; 260; 266 | 109,000 to 115,000 | 71; 74; 78 |
| | 34bac7a | 264; 265; 287 | 224; 229; 235 | 43,000 | 103; 108; 119 |

So the shapes that stay in rows cost a follower about what they did. The thread that answers is slower with large payloads, probably since they no longer come from RocksDB's block cache, and somewhat with many queues or delays.

## The upgrade

One node with 200,000,695 tasks of 0.1.0, on eight cores of a busy machine, converted them in 35.6 minutes, with about 14,000 CPU-seconds. The last five minutes were the busiest group's alone. The store went from 22 GiB, through 25.6, to 13.1.
Resident memory peaked at 3.6 GiB with a heap of 3. All tasks were ready afterwards, and a checked load found nothing wrong. Nearly all of the time goes to reading rows at random, so a scan and a sort should be several times as fast.
