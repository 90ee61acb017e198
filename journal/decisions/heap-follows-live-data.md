# A heap that follows the live data

Topic: Speed and overload

**Problem.** A node took 4.4 GiB whatever it held. Its live objects are 0.2 to 0.8 GiB. The rest was garbage, which ZGC let pile up towards a soft limit of three quarters of the heap,
and on a machine of its own the node also [claimed the whole heap](garbage-collector.md#a-heap-that-grows) at its start.

**Design.** Once a second `HeapKeeper` sets `SoftMaxHeapSize` to what the last collection left of the old generation, plus room for garbage. It claims a third more than that ahead of need, which is the same
margin for bursts as before, in proportion. The maximum is unchanged, so a burst that outruns the collector grows the heap and stalls no allocation. The target never falls, since the node gives no memory back.

## How much room

One node with 64 groups and 3 million tasks, under `viewq bench --servers 1 --backlog 3000000`, with a maximum heap of 5 GiB. Each figure is one run, on 32 cores with a load average of 15 to 90.
The peak includes loading the backlog.

| room for garbage | peak MiB at 15,000 a second | peak MiB, saturated | operations a second, saturated | collector's cores, saturated |
|---|---|---|---|---|
| Before: up to the soft limit | 4,392 | 4,462 | 148,000 | 0.20 |
| 3 s of allocation, at least 768 MiB | 4,331 | | | |
| **1 s, at least 768 MiB** | 2,312 | 2,383 | 153,000 | 0.32 |
| Always 768 MiB | 1,979 | 2,185 | 145,000 | 0.42 |

Three seconds was my first choice, and gained nothing. A bulk load allocates over 1 GB a second, so it drove the target to the old limit, where it stayed. Five nodes with 10 million tasks agreed:
their largest took 3,859 to 4,538 MiB, against 4,649 to 4,737 before.

A fixed room is the smallest, but the collector's work grows with the rate of allocation, and ran four times a second during the load. One second bounds that on a faster machine, for 0.2 to 0.3 GiB.
The differences in throughput are within the noise.

A multiple of the live data was not tried. Three times 0.8 GiB would already miss the aim of 2.25 GiB for the whole process.

## Not measured

The chosen form has not run on five nodes, or on machines whose host is slow to supply memory. There, a burst beyond the claimed third would meet the old stalls. `-XX:SoftMaxHeapSize` at three quarters of the heap
brings back the old behaviour, claim included.

## On five nodes

Under the warehouse load with a million tasks, the largest node's peak was 2,178, 2,124 and 2,142 MiB, against 4,440, 4,457 and 4,586 for 0.2.0.
[Those runs](early-takeover.md#at-full-load-the-first-failover-got-worse) also had a slower first failover, which may be this change's doing. Ten million tasks have not been run with it.

## What is in a node with ten million tasks

One node, 12,000 devices and 10,000 operations a second, just after its bulk load, on a busy machine. It had 2,438 MiB, and the aim is 2,304.

| part | MiB |
|---|---|
| Live objects | 267 |
| Garbage and free heap | 1,435 |
| Native memory in use | 383 |
| Native memory that was freed, and that `jcmd PID System.trim_native_heap` gave back | 311 |
| Mapped files | 42 |

The heap's target rose from 1,410 to 1,843 MiB in the last 20 s of the load, and it never falls. So two things would meet the aim: a target that a bulk load does not set for good, and `-XX:TrimNativeHeapInterval`.
The first means more collections, and the second holds malloc's locks and takes the same pages again and again.

## Five nodes with ten million tasks

The warehouse load at 30,000 a second, on a quiet machine, one run each. Each row but the second adds to the one before.

| change | the largest node's peak, MiB | CPU-µs an operation | claim p99, ms |
|---|---|---|---|
| None (e5c872b2) | 2,612 | 404 | 8.7 |
| Not kept: trimming every 10 s, with `-XX:ZTenuringThreshold=1` | 2,704 | 446 | 16.5 |
| Room for half a second of garbage. The host stole 0.8 cores in this run | 2,403 | 448 | 11.1 |
| **Also two arenas, and `MALLOC_MMAP_THRESHOLD_` at 256 KiB** | 2,222 | 409 | 9.6 |

Trimming was the wrong guess: it comes after the peak, so it cannot lower it. Early tenuring had looked 5% cheaper in one run with a million tasks, and that did not repeat.
The last row took a node's native memory from 710 to 400 MiB. Its two settings were not timed apart. The reasoning is that glibc raises its threshold each time a mapped block is freed,
so that memtables' blocks of a megabyte soon come from the arenas and stay there.

Half a second cost nothing at saturation: 305,000 operations a second against 295,000. Loading ran at 213,000 and 223,000 tasks a second, against 254,000 and 260,000 on another host, so it may have cost there.
