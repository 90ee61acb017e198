# Stampedes

Topic: Speed and overload

## What each defence buys

Three nodes, with 12,000 HTTP devices at 2,000 operations a second. Another 3,000 connect to one node at the same
moment, each with a new token and a claim. That node has three cores and three handshake threads, and the devices
have three other cores. This is `stampede-one-node` with the kill left out, so that no failover is in the figures.
Each row is seven trials.

| | all answered, ms: median (range) | other devices' p99, ms: median (range) |
|---|---|---|
| No defence: handshakes on the serving loops, accepted at once | 1,260 (1,171 to 1,717) | 565 (289 to 738) |
| Handshakes on their own threads, and paced accepts | 962 (815 to 1,260) | 122 (55 to 262) |
| **The same, and arrivals get 0.5 ms of each pass of a loop** | 912 (786 to 1,093) | **17** (10 to 31) |
| That, without paced accepts | 881 (774 to 1,296) | 18 (12 to 40) |
| That, with paced accepts and the handshake threads at nice 10 | 793 (692 to 1,274) | 26 (9 to 59) |
| Without TLS, accepted at once | 193 (136 to 333) | 44 (28 to 130) |
| **Without TLS, paced accepts** | 204 (173 to 398) | 39 (27 to 89) |

Threads of their own were not enough. Each finished connection became a task for a serving loop, with its token's
first check and its first request, and Netty runs all tasks before it reads a socket again. Replies waited in the
same line. A lower priority gained nothing, and was not kept. Pacing accepts bought little here, and did harm
[at full size](#at-full-size).

## The handshake's cost

In a profile of the handshake threads, 11% was zlib: Netty compressed the certificate anew for each client. That is off.
Half is BoringSSL's arithmetic. It includes the post-quantum key exchange that Netty prefers, which stays on.
In memory, a node's side took 190 to 300 µs with it and 125 to 190 µs without, and a device's side 320 to 580 µs.
The first requests, with their tokens' checks, cost the serving loops about a fifth of what the handshakes cost.
The bench's side of a connection costs more than the node's, so on one machine the bench is a large part of the figure.

## A herd that never got through

At full size, `stampede-one-node` once took 4.3 s, once never ended, and once never reached its first trial. The
suspect was the limit of 20,000 files. The hang before the trial came again at the first try, and was profiled as it
hung. It was the bench's, and the search turned up three more faults.

| fault | evidence | cure |
|---|---|---|
| One thread of a driver timed its own devices out | Each thread has 5,300 devices. After a slow start one was making handshakes for as long as it was watched, while each node's handshakes took a fifth of a core and 35,000 sockets lay in `TIME_WAIT`. At 0.5 to 0.9 ms each, a round took longer than the 2 s timeout. The bench would have waited two hours. | Timeouts count ticks of the thread, so its own lag is not held against a node. The bench waits two minutes. |
| Linux ran out of even ports | `connect` tries those first. In a loop of 16,000 connections to one address, each took 50 µs up to the 14,000th, and 700 µs from there on. | On loopback, devices come from many addresses. |
| Timeouts had piled devices on the refuge | One node had 9,700 of them where 8,000 belonged. A herd would have made 17,700, against 17,500 places, and it has nowhere else to go. | The herd runs to the emptiest node. A full node now says so in its log. |
| A node could run out of files itself | With `ulimit -n 512` and a crowd of clients it halted: `log/unused: Too many open files`. It kept an eighth from clients, and needs about 100. The store could take 4,096 at any limit. | The store gets a sixteenth, and the rest of the node at least 512. |

Which of the first three stopped the herd in the other run is not known; none has hung since.

The scenario was also too kind. A killed process closes 8,000 sockets over most of a second, and the herd came as they
closed. Now all leave at the moment of the kill.

## At full size

Five nodes and all 40,000 devices keep 14 of 24 cores busy, and a stampede adds about 10 core-seconds. So for a second
every thread waits for a core as long as it runs. In a cluster's first stampede the compilers also took 9 to 10 cores, a
quarter of that in the bench; `stampede-spread` then gave 2,238 ms and a p99 of 363, against 1,033 and 150 the second time.
The launcher's options now keep compiled code through a first fault.

These are trials of `stampede-one-node` with the kill left out, taken in turns on one cluster. *Aside* means that a first
token's signature is checked on the handshake threads, which yield after each handshake. The checks had been 16% of the
serving loops' time.

| | all answered, ms | other devices' p99, ms |
|---|---|---|
| Neither | 1,610\*; 1,531\* | 85; 90 |
| Aside | 1,236; 1,344 | 115; 103 |
| Aside, and the herd's threads yield too | 1,317; 1,322 | 179; 81 |
| The herd's threads at nice 19 | 1,394; 1,363 | 68; 55 |
| **Aside, and the herd's threads at nice 19** | 2,218 (the first); 1,805; 1,244 | 49; 58; 29 |

So much of the others' wait was the herd's own handshakes, which real devices make on their own processors. The herd now
runs at nice 10. The gain from the work put aside is near the noise, and partly that of no overflow. The node's handshake threads keep their priority,
since a thread that waits for a core in Java code [holds up the collector's pauses](overload.md#view-changes).

At \* the kernel's backlog of 4,096 overflowed, and 1,300 and 1,895 devices tried again a second later; so did 204 in one more trial.
That was the pacing of accepts, which is gone; commit `a92249f` still has it. Handshakes now wait in the node, newest first.
That order is reasoned, not measured: the oldest client is the one about to give up.

## The Java client

After a failover each Java client at once opened connections to the new sequencer and a new standby,
although it had a working one. With TLS and 17,000 clients that is thousands of handshakes on both ends,
at the worst moment. Such connections now open at a random time in the next 25 seconds.

`./viewq bench --scenario killed --trials 2 --duration 2s` gave longest waits of 5.8 and 2.3 s before, and
3.9 and 3.1 s after, on a machine that was short of CPU in both runs. So the gain is reasoned, not shown,
and the handshakes were not the main cause of those waits.
