# The garbage collector

Topic: Speed and overload

## The problem

A node that is silent for about 200 ms is suspected, and a collector's pause stops its heartbeats
along with everything else. The first guess was that G1 with a pause goal of 15 ms would do. It did
not: it missed the goal by up to ten times, and in the first run a healthy node was suspected.

## What was measured

Five nodes with 64 groups and heaps of 3 GiB, under `viewq bench --rate 30000 --warmup 14s`, with
`-Xlog:safepoint`. The three collectors took turns. The machine had 32 cores and was busy with
other work (a load average of 40 to 73), which lengthens pauses and makes the waits too noisy to
rank. Each cell gives one figure for each run.

| collector | median pause, ms | longest pause, ms | collector's CPU on n1, cores | n1's resident GB | p99 wait, ms |
|---|---|---|---|---|---|
| G1, goal of 15 ms | 33, 29 | 144, 124 | 0.09, 0.09 | 1.3, 1.3 | 162, 69 |
| The same, 4 threads, tenuring at once | 23 | 154 | 0.25 | 1.3 | 48 |
| ZGC | 0.6, 1.0 | 61, 47 | 0.17, 0.17 | 2.5, 2.6 | 444, 94 |
| Generational Shenandoah | 1.1, 2.9 | 28, 31 | 0.28, 0.26 | 1.8, 2.2 | 70, 1,010 |

With all five nodes confined to two of those busy cores, G1 paused for up to 430 ms while the nodes
started, and they suspected each other repeatedly. In one such run with ZGC the longest pause was
52 ms and no node was suspected.

## The choice

ZGC, because a false suspicion costs a view change in every group that the node sequences. It
doubles the collector's CPU and the resident memory, since it uses the heap that it is given; the
default heap is small for that reason. Shenandoah took more CPU, and not every JDK includes it.

Later, on an otherwise idle machine and before the state machine was rewritten, one run each (three for ZGC), all but two
of ZGC's with huge pages where the collector can use them:

| collector | saturation, operations a second | CPU-s per million | claim p99 at 30,000 a second, ms |
|---|---|---|---|
| ZGC | 244,000 to 287,000 | 92 to 107 | 6.3 |
| Generational Shenandoah | 289,000 | 88 | 6.9 |
| G1, goal of 10 ms | 283,000 | 86 | 7.0 |
| Parallel | 301,000 | 85 | |

ZGC costs under a tenth more CPU in its better runs, so it stays.

After the rewrite, profiles showed little but cache misses, so collectors with compressed pointers and huge pages were tried
again, under `bench/compare` on an otherwise idle machine. The load ran on Parallel in Shenandoah's saturated runs, which alone made no
difference that showed.

| collector | saturation, operations a second | CPU-s per million | claim p99 at 30,000 a second, ms |
|---|---|---|---|
| ZGC | 537,000; 597,000; 621,000 | 40; 36; 35 | 6.8; 7.3; 7.4 |
| The same, with huge pages for code and for `malloc` | 613,000 | 34 | |
| Generational Shenandoah, huge pages | 504,000; 499,000; 503,000 | 45; 44; 45 | 7.4; 8.2; 7.4 |

In one pair of runs on a busy machine, Parallel with huge pages took 30 CPU-seconds per million against ZGC's 37. So a
collector that stops the world would be about a sixth cheaper, and its pauses rule it out.

## A heap that grows

When a bulk load began on 64 new virtual machines, their nodes suspected each other about 300 times in half a minute, and
then never again. Pings were on time, no core had stopped and no pause was long. Sampling `/proc` showed each silent node's
detector thread asleep in `shmem_fallocate`, for up to 360 ms. ZGC grows its heap from whichever thread needs memory, under
the lock of the heap's file, and those machines' hosts took 4 ms to supply each new MiB. So the stall comes just when
the load rises: in a bulk load, a stampede or a first failover.

| option | verdict |
|---|---|
| `-Xms` as large as the heap | The JVM took 12.8 s to start with 3 GiB on a new machine, and 3.4 s the second time. A restart has 10 s in all. |
| Filling the heap with arrays, then dropping them | Not built. The node would run with a full heap meanwhile. |
| A thread that maps the heap's file and reads it | Chosen, with `-XX:-ZUncommit`. It takes no lock, changes no byte and delays no start. |

Nodes on loopback do without, since five of them would take three quarters of a laptop's memory. Containers and network namespaces
share a machine too, so any node stops claiming once half of the machine's memory is in use.
