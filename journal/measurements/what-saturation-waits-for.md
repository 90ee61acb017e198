# What a saturated cluster waits for

Five nodes and the load shared 32 AMD EPYC cores and one disk. A script sampled each thread's `schedstat`, the disk's counters and the nodes' metrics. Each figure is one run, and every answer was right.
The machine is a guest, and its host took from none to eleven cores. That moves a rate by half, so a figure is from a calm run unless it says otherwise.

## Where the CPU goes

`bench/compare` with 64 queues, at 522,000 operations a second, after [the log's segments were reused](../decisions/log-reuse.md):

| threads | cores | µs an operation |
|---|---|---|
| Apply | 10.7 | 20 |
| Clients | 2.3 | 4.3 |
| Ordering | 2.3 | 4.3 |
| The store's flushes and writers | 2.2 | 4.2 |
| The collector | 1.0 | 1.9 |
| The log | 0.8 | 1.5 |
| The load: its virtual threads, and its four clients' threads | 3.6; 2.5 | 6.8; 4.7 |
| Idle | 5.3 | |

With its data in memory the cluster reached 607,000, with two cores idle. So the disk now costs a seventh, and the rest is CPU.
One queue is bound by its group's turns, which were busy for 84% of the time on the mean replica, at 3.9 µs an operation.

## What did not help

Variants took turns several times a second within one cluster, which resolves about 1% even on a busy host.

| variant | `./viewq bench`, thousands a second | 64 queues |
|---|---|---|
| As it is | 435 | 521 |
| No `Window`, so that no call waits in the fair queue | 436 | 517 |
| Followers gather 64 KiB of deliveries, large ones too | 438, with 5% less applying | 526 |
| Time slices of 0.2 ms for the ordering and log threads, so that they preempt others | 435 | 512 |
| The same for the client threads too | **454**, and a tenth less time in the node | 518 |

Only the last gained. It was not taken: it needs Linux 6.12 and `sched_setattr`, for which a strict filter of system calls ends the process.
Gathering would save applying, but a replica's lag is judged by its large deliveries. In another run, gathering 64 or 256 KiB of small ones, or waking a second apply thread later, gained nothing. Nor did [a beat](../decisions/beat.md).

Three guesses were wrong. The window seemed to be the limit, since most calls passed through its queue. A smaller log seemed to save a tenth of the CPU, but the run that it was compared with was the first on a fresh guest, which is slow to touch new memory.
And the Java client's review of its pending requests took a sixth of the load's time on a busy machine, but a fifteenth on the calm one. The rest of that profile is flat.

## Beside 0.4.0

`0be1e756` and `6bcf17e0` took turns under the same driver, **once each**, for 7 or 8 s after 13 to 22. A cell has the old figure and then the new.

| | thousands a second | ratio, and its target | CPU-µs an operation | ratio, and its target | a claim's p50 and p99, ms | cores that the host took |
|---|---|---|---|---|---|---|
| `bench/compare`, 64 queues | 230; **470** | 2.0; 2.5 | 80; 41 | 0.51; 0.5 | | 6.4; 1.9 |
| One queue | 133; **225** | 1.7; 3 | 72; 43 | 0.60; 0.5 | | 0.5; 1.2 |
| `./viewq bench` | 238; **392** | 1.65; 1.5 | 87; 49 | 0.56; 0.5 | 16 and 37; 9.8 and 24 | 2.5; 1.2 |
| The warehouse load with 200,000 tasks | 30 | | 461; **361** | 0.78; 0.55 | 6.1 and 18; 5.3 and 10 | 1.4; 0.1 |

The host took more from the old build in three rows, which flatters the new. **The first row's fair ratio is nearer 1.6**: in an earlier run that lost one core, 0.4.0 reached 294,000 at 73 µs.
So only the waits and `./viewq bench`'s rate meet their targets. Aeron Cluster reached 614,000 on 64 queues, in another run that lost four cores. 16,384 devices in `./viewq bench` were not timed.

## What stands in the way

The load takes 11.5 µs an operation, and 30 cores can be kept busy. So 800,000 a second leaves the nodes 26 µs, where they take 37. Halving all that is not applying would not quite get there, and no method in those threads has 2% of a node.
A fifth of the apply threads' time is admission and answers. The rest is done five times.

At 30,000 a second, each cheaper way to order [costs a millisecond for 30 to 40 µs](../decisions/beat.md). Applying and the client threads take about 100 and 85 µs there, five and twenty times their saturated cost.
Half of the client threads' time is the kernel's sockets and TLS, for one request at a time on a cold connection.

## Three more tries

These took turns within one cluster, as above, for about 2.5 to 4 s each. The last variant changes nothing for many zones, and still differs by 4%, so that is the noise. None was kept.

| variant | `./viewq bench`, thousands a second | with `--zones 1` |
|---|---|---|
| As it is | 374 | 192 |
| An apply thread prefers the groups that it had last, unless another's turn is 0.5 ms overdue | 382 | |
| The same with 4 ms | 366 | 193 |
| Turns of 8 events, not 64 | | 201 |
| Clients hedge only after 500 ms | 360 | 189 |

I had hoped that a group which stays on one thread would find its rows in that core's cache. Turns on the same thread rose from 33% to 54 and 66%, for no gain. At 30,000 a second it saved 2.5% of the CPU.
On one zone 4.6% of the ordered writes were hedged copies, whose searches for the first result stand out in a profile. Without them the rate was the same.
