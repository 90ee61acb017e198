# What was left of a failover's wait

Topic: Replication and failover

## Problem

With 10 million tasks, a silent node cost 110 ms in the median as it failed, and [160 as it returned](quiet-return.md#with-10-million-tasks), with 557 at worst. The worst waits were those of parked claims.
With 640 groups a kill cost over a second, and the double faults had not run at full size.

## The trace

Each thread's time on a core and in the run queue was read every 50 ms, beside the JVMs' logs of discarded code. The clients wrote down every copy of every call that took over 45 ms, and the detectors their limits.
*Full* runs had 40,000 devices, 30,000 operations a second and a million tasks, on 32 otherwise idle cores. *Small* runs had 3,000 to 10,000 a second, beside other work. A fault lasted 2 s.
**Each figure is one trial.**

The traced full runs were much slower than untraced ones even before the fault, with 21 to 26 cores busy and as many threads waiting. So their times say nothing, but they showed what grows when CPU is short.

| seen | cause |
|---|---|
| The views were in place after 135 ms, but some calls first left the silent node after 370 to 540 | A client's hedge delay follows its slowest recent answers. The longest wait is that of the client with the longest delay |
| One wake-up took four round trips after its task had arrived | A wake-up is an enqueue, a claim and a check, so it pays for any slow spell three times. And if a check was hedged, its first answer was dated from the claim's start, and checked again |
| A node that returns takes 5 to 8 cores, where it took 4 | It compiles, replays, and passes on the requests that gathered in its sockets. On one machine those cores are the survivors' |
| With 640 groups, the flush took over 100 ms of each ordering thread | One rehearsal links the flush's code, but leaves it to the interpreter |
| Two silent nodes cost 390 ms with CPU to spare | Timers: two hedge delays, and nine more before a third node is dialled |
| A kill discarded 40 compiled methods in the bench's drivers | Their first broken connection |

The guess had been that parked claims are held somewhere on the woken node. No traced one was.

## What each step gained

| step | by itself |
|---|---|
| A hedged check is as old as the check, and starts with fresh patience | Up to three round trips less for a wake-up. Tested, not timed |
| A client whose hedge delay has grown asks its standby for word of a node after the least delay | It leaves a failed node when the cluster does. Tested, not timed. It costs one small request for each connection and doubt |
| A client abandons a write that another node has answered, and a node that wakes skips it | Small: the relay threads' extra time in the 2 s after a return fell from 144 ms to 86. The longest wait stayed, at 27 and 29 ms |
| The flush is rehearsed 24 times, a second apart | A rehearsal takes 404 ms of CPU the first time, 69 the second, 12 the 16th and 10 the 32nd. All of them cost a start about 2 s of CPU |
| That, with strings joined inline, and lambdas made ahead in `Link` and `Service` | Small, 640 groups: the last view came 85 ms after the kill, not 286, and the longest wait was 96 ms, not 344. The earlier run had less CPU. Beyond their usual work, the ordering threads took about 30 ms each |
| The compiler keeps unused exception handlers, and a driver loses a connection as it starts | Small: a kill discards 13 methods in the drivers, not 40. Those left are the first `throw` in `TlsChannel` |
| A third node is dialled after five hedge delays, as a second is | 120 ms less by the timers. Not timed alone. `FailoverTest` demanded nine, and now five |

Meanwhile a node's CPU for each operation fell by a sixth or more, and write-backs were sliced. How much of the following is owed to that is not known.

| full, untraced: ms at the fault / at the return | first trial | second |
|---|---|---|
| `silent` | 129 / 57 | 83 / 96 |
| `silent`, with four cores of its own for each node | 158 / 138 | 85 / 86 |
| `killed`, likewise | 126 / 114 | 130 / 51 |
| `silent`, with the compiler's speculation on | 173 / 62 | 75 / 79 |
| `two-silent` | 591 / 490 | |

Small runs gave 51 ms for a whole `rolling-restart`, and 567 / 160 for `successor-killed` on an overloaded machine. In both double faults the slow calls are those of clients that have lost both their connections.

## With ten million tasks

A build just before ff776424, with its changes to memory and handshakes, on a quiet machine, with faults of 2 s. Each is one cluster, and every answer was right.

| scenario | longest wait of each trial, ms, at the fault / at the return |
|---|---|
| `silent` | 148/87, 98/113, 89/30, 80/46, 72/50, 81/40, 72/64, 80/49, 72/37, 75/42, 72/49, 70/40, 72/48, 79/57, 65/32, 65/43, 75/31, 61/55, 64/39, 68/56 |
| `killed` | 135/80, 46/95, 44/54, 42/76, 41/37 |

Release 0.2.0, with a million tasks, had a median of 356 ms and a worst of 735 for `silent`, and 400 and 526 for `killed`, in nine trials each.
A first failure still costs two or three times a later one, so something is still cold.

## A wrong takeover

It costs the flush: 20 to 26 ms from the first doubt to the last view, for 13 groups in a small run. Later each group is handed back, which cost waits of up to about 40 ms. In 20 s with eleven pauses of 100 ms,
the longest wait was 118 ms, p99 was 17, and no group changed its view more than once for a pause.

One seed ended with two replicas replacing each other 1,400 times. The simulator had left its made-up doubts in place, which a real detector does not. But nothing in the group prevented it, so a doubt about a node's silence
now ends once that node has led a flush.

## Not chosen

| option | why not |
|---|---|
| Letting the compiler speculate, which saves 8% of a node's CPU | A first failover then discarded 661 compiled methods, not 3, and the compilers took 4 to 5 cores. In service nearly every failure is a process's first. A rehearsal in memory reaches no branch of Netty, the ports or the dispatcher |
| Cores of its own for each node of the bench | With four each, even the usual longest wait in 100 ms was 16 ms, not 12 |
| A lower limit for doubts | In small runs its median was 33 to 39 ms, and 63 in one. During a rolling restart, a majority saw healthy nodes silent for up to 54. The gain would be about 10 ms |
| A second standby, with which a double fault would need no handshake | It takes half as many connections again. The bench's machine allows a node 17,500, and it has 16,000. That limit can also turn away the devices of a failed node |
| A slower replay for a node that returns | It would help only where nodes share a machine, and leave a group short of a replica for longer |
