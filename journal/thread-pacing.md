# Pacing the threads

## Problem

At 30,000 operations a second a node took three cores, mostly for system calls and wake-ups on tiny
batches ([first-version.md](first-version.md)). The guess was that a least time between a thread's passes,
like a network card's interrupt coalescing, would remove most of that.

## Measured

Five nodes on an idle 32-core machine, `./viewq bench --rate 30000 --warmup 20s --duration 12s`, one run
each, before the apply path was reworked. The p99 was dominated by write-backs and says little.

| least gap: ordering, apply, µs | client, apply threads | cores of all five | claim p50, ms |
|---|---|---|---|
| none | 4, 4 | 16.4 | 2.5 |
| 150, 150 | 4, 4 | 14.9 | 2.7 |
| 300, 300 | 4, 4 | 13.6 | 3.4 |
| none | 1, 2 | 13.0 | 2.3 |
| 200, none | 1, 2 | 10.9 | 2.5 |
| 200, 200 | 1, 1 | 8.2 | 3.1 |

## Choice

No pacing. The guess was mostly wrong: a sixth of the CPU cost a third more latency. Fewer threads saved
as much at no cost in latency, because each wakes for more work, but the apply threads are what limits
throughput. The next design to try is threads that join in only under load.
