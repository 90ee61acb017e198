# Failovers, stampedes and overload, as measured before 0.2.0

These runs were made before the release of 0.2.0, and are kept as they were reported. [The manual](../../docs/reference/failover.md) has the present figures.

The number that matters most is the **longest wait** of any operation when the busiest sequencer's node
fails under load: from when the operation was due, with retries, through the node's return. The aim is
under half a second with 40,000 devices. On one machine a silent node costs 252 ms in the median and 308 ms at worst.
On five machines with a lossy network it costs 309 ms in the median, but **6 of 20 trials passed half a second**.
Figures that name no commit were measured at `6ff92d9` or before it, and so without [the cost of the later fixes](cost-of-the-fixes.md).

![The longest wait in each 100 ms, as the busiest sequencer is cut off and returns 10 s later](failover-one.svg)

| part of the wait | lasts |
|---|---|
| Noticing a killed process | A few milliseconds; see [the manual](../../docs/reference/failover.md#noticing-a-crash) |
| Noticing a silent machine | 200 ms, plus an [allowance for the round trip](../../docs/internals/group-protocol.md#failure-detection) |
| The flush | Three or four round trips and two syncs: 11 to 105 ms in the runs below, and usually under 50 |
| Reaching another replica | One hedge delay, at least 30 ms, for the [Java client](../../docs/java-client.md#failover). It overlaps the rest |

## On five machines

Five nodes with 64 groups and TLS, each on a KVM guest with 8 AMD EPYC cores. Four more guests ran
[`--scenario external`](../../docs/reference/bench.md#on-several-machines): 40,000 devices and 30,000 operations a second. A node could
open 20,000 files, so the devices shared 24,000 Java clients, with 48,000 connections. Every answer was right, and
in the first two rows, where it was checked, no healthy member was removed.

The network was a tunnel in software. Under this load a ping took 2 ms in the median and 9 ms at p99, but now and then
up to a second, and packets were lost. Over a whole run, p99 was 30 to 37 ms. Guests' speeds can differ by a factor of two.
The targets allow ten round trips, or 20 ms, on top.

| fault | trials | longest wait, ms: median and worst | in the first second only | target |
|---|---|---|---|---|
| The busiest sequencer's machine is cut off for 10 s | 20 | 309; 828 | 304; 768 | 300; 500 |
| Its process is killed, and started 2 s later | 20 | 121; 525 | 80; 330 | 75; 200 |
| Two nodes are frozen at once for 4 s | 3 | 691; 718 | | 1,000 |

| fault | each trial, ms |
|---|---|
| Cut off | 828\*, 600, 768, 308, 351, 555\*, 616, 388, 612\*, 410, 275, 310, 303, 304, 266, 291, 270, 289, 296, 277 |
| Killed | 525, 144, 88, 186, 150, 164, 86, 136, 76, 268\*, 75, 105, 184, 88, 162, 91, 153, 94, 96, 106 |

At \* a ping between two healthy machines took over 200 ms at the same moment. One such stall also cost a healthy node its
sequencer roles. Trials came about 42 s apart, when some clients had not yet moved back to the node.

![The longest wait in each second of the twenty trials with a machine cut off](failover-twenty.svg)

| scenario | figure | measured | target |
|---|---|---|---|
| `flush-backlog --node`, at 2,000 operations a second | Detection to view, with 50,000 in flight and with none | 35 and 22 ms; 17 and 20 ms | 50 ms, and twice |
| | Death to the last answer; flushes | 648 and 635 ms; 1 | 1 s; 1 |
| The first 31 minutes, with the first two rows' faults | A survivor's results on disk at minutes 11, 21 and 31 | 1,719; 1,702; 1,742 MiB | flat |
| | Its resident memory | 3,470; 3,751; 3,771 MiB | flat |
| A node with 20 million tasks (6.4 GiB, of which results are 1.4) is wiped; a donor is killed halfway | Ready again; longest wait meanwhile | 88 s; 1,041 ms | 60 s; nobody waits |
| | Median of the longest wait in each 100 ms, before and meanwhile | 25 to 47 ms; 64 to 199 ms | p99 twice normal |
| `stampede-spread --node` | All 8,000 answered; others' p99; most flushes in a group | 8.8 s; 53 ms; 1 | 2 s; 50 ms; 1 |
| `stampede-one-node --node` | The same | 11.9 s; 65 ms; 3 | The same |

The rebuild did not check replays of old results. Each stampede came from one machine, whose tunnel dropped tens of thousands of packets, so those two rows are no
better than an upper bound.

### Pauses, restarts and growth

The same load, on five guests with 6 cores. Every answer was right. In the first two rows a node used 2.1 cores and at most 3.6 GiB, and a ping took 10 ms at p99.
The other rows followed each other on a new cluster with 2 million tasks, when the hosts were busier: a ping took 39 ms at p99, and even without a fault the
longest wait in a second was 40 to 270 ms.

| what happens | commit | longest wait, ms | result | target |
|---|---|---|---|---|
| Nothing, for 16 minutes | `58ce011` | 214 | No view change. Each minute's claim p99 was 24 to 35 ms | No view change in an hour |
| Then an hour with 1,743 pauses of 100 ms, each of a random node | `58ce011` | 345 | No view change, and no suspicion. p99 was 40 to 88 ms | The same |
| The busiest sequencer is killed three times, 45 s apart | `a6dd917` | 449; 362; 437 | The first was the cluster's first fault | Median 75, worst 200 |
| Each node gets SIGTERM and is started again, 40 s apart | `a6dd917` | 244; 315; 412; 301; 288 | No failover | 50 |
| Five more nodes are added | `a6dd917` | 1,082 | 160 replicas moved in 48 s, with no failover | 500 |

While the devices of the first run were still connecting, one node was suspected and its groups failed over. No ping was late, and
[its heap was growing](../decisions/garbage-collector.md#a-heap-that-grows), which nodes now do at the start.

## On one machine

`./viewq bench --scenario NAME --warmup 20s --rest 0s` at the default size, at commit `ace2082`. The first five rows had `--duration 2s`. The nodes and the load shared the 32
AMD EPYC cores and the disk of a KVM guest. The 40,000 devices shared 17,000 Java clients. Each scenario had a new cluster. No answer was wrong, and no healthy member was removed.

| scenario | figure | measured | target |
|---|---|---|---|
| `silent`, 20 trials | Longest wait, ms: median and worst | 252; 308 | 300; 500 |
| `killed`, 19 trials | The same | 122; 585 | 75; 200 |
| `sigterm`, with no error reply | Longest wait in each trial, ms | 113; 149; 59 | 50 |
| `two-silent` | The same | 586; 409; 378 | 1,000 |
| `successor-killed` | The same | 1,312; 1,209; 623 | 1,000 |
| `rolling-restart`, with no error reply | The same | 367 | 50 |
| `grow`, from five nodes to ten: 160 replicas in 41 s | The same; failovers | 544; 0 | 500; 0 |
| `follower-killed` | The group's p99, times normal | 0.16; 1.39 | 1.5 |
| `follower-slow-disk`, at an earlier commit on 24 cores | The same | 4.1; 1.0; 0.5; 1.4 | 1.5 |
| `flush-backlog` | Detection to view, with 50,000 in flight and with none, ms | 23 and 33; 39 and 42 | 50, and twice |
| | Death to the last answer, ms; flushes | 378 and 1,154; 1 | 1,000; 1 |

The worst kill was the cluster's first; the next worst took 184 ms. That run was stopped in its twentieth trial, so its tasks were not counted at the end.
A starting JVM takes several cores, which here are the other nodes', and that lengthens the waits of restarts and growth.

Five nodes on a guest with only two cores, busy at 1,000 operations a second, ran `steady` for an hour, and another
such guest ran `pauses`. Neither changed a view, through 1,688 pauses.
The [journal](../decisions/noticing-failure.md#the-timeout) has what shorter timeouts would have cost.

## Keeping a failover short

| risk | defence |
|---|---|
| Compiled code that has never seen a failure is thrown away at the first | The launcher turns the compiler's speculation off, and gives it three threads. A node loads the group protocol's classes as it starts |
| Late answers make a fleet dial other nodes, and the handshakes make all later still | The Java client [stays with nodes that talk](../../docs/java-client.md#failover) |
| A returning node's replay crowds out the survivors' clients | It is spread over up to three seconds, unless the group needs that replica |
| A stopping node has a client's only connection | It [asks clients to move](../../docs/internals/architecture.md#checkpoints-and-shutdown), and serves them until they have |

The [journal](../decisions/first-failover.md) has what each bought.

## Overload, waves and stampedes

[Architecture](../../docs/internals/architecture.md#overload) describes the defences. Every answer in these runs was right, and no healthy
member was removed. Stampedes are answered in time, but most targets for other devices and for overload are **not met**.

The machine, the commit and the command are [as above](#on-one-machine), with TLS. A cell has a figure for each trial.

| scenario | all 8,000 answered, ms; the target is 2,000 | others' p99, ms; the target is 50 |
|---|---|---|
| `stampede-spread` | 1,309; 1,111 | 140; 179 |
| `stampede-one-node` | 1,749; 1,548 | 125; 93 |
| `stampede-one-group` | 840; 578 | 48; 17 |
| `stampede-waiting` | 764; 685 | 59; 57 |
| `stampede-spread --insecure`, at an earlier commit; the target is 1,000 | 933 | 128 |

| scenario | figure | measured | target |
|---|---|---|---|
| `wave` | p99 of the group's claims, ms | 64; 44; 34 | 50 |
| `overload --devices 2000 --rate 3000 --warmup 10s --duration 24s`, three runs at commit `5829ab3` | Capacity, thousands of operations a second | 303; 255; 293 | |
| | Served, % of that | 90; 92; 91 | 80 |
| | View changes; `outcome_unknown` | None | None |
| | A refusal's p50, from when it was due, ms | 406; 115; 819 | |
| | Its p99, s | 2.4; 1.8; 5.2 | 0.1 |
| | The p99 of the producers' own lag in sending, s | 2.0; 1.6; 4.8 | |
| | Devices' p50 meanwhile, ms | 78; 76; 72 | |
| | Their p99, ms | 793; 817; 876 | |
| | p99 from 2 s later, times the normal 6 ms | 0.9; 1.1; 0.8 | 2 |

The overload's producers take their cores from the same 32, so most of a slow refusal's time passes before its request is sent.

In each stampede, the dead node's groups had one flush each, and the others none. The others' p99 includes
that failover. Idle waiting claims cost nothing: three nodes used 0.11 to 0.12 cores each without any, and 0.10 to 0.12
with 30,000 over HTTP.

## Rebuilds and floods of timers

`./viewq bench --scenario NAME --load simple` at the default size, with five nodes and the load on one KVM guest with 32 AMD EPYC cores.
Each ran once, the first at commit `ace2082` and the second earlier. Every answer was right, and no healthy member was removed.

| scenario | figure | measured | target |
|---|---|---|---|
| `coming-due --trials 1 --warmup 15s --rest 0s`, on 28 cores | Until the million are all ready, with their enqueueing | 1,247 ms | 1 s |
| | p99 of that group's claims | 14 ms | 50 ms |
| `rebuild --warmup 10s --duration 10s --rest 10s`, on 24 cores | Until a node that held 6.7 GiB votes again | 57.5 s | 60 s |
| | Old results that it replayed | 64 of 64 | all |
| | Longest wait meanwhile | 432 ms | 500 ms |
| | p99 meanwhile | 5.0 times the normal 25 ms: **not met** | twice |

The million's time includes each batch's wait to be enqueued, from which its delay counts, and a poll every 200 ms.
Counted from its own time, [no batch was seen 40 ms late](../bugs/delays-that-seemed-late.md). The rebuild
takes five minutes in all, and about 40 GB of disk. Its cores were shared and had no time to spare, and the donor died with 31 of the
64 groups left, so for half of it those groups had only three voters.

## The clients beside each other

The longest wait of any claim when the zone's sequencer fails, in ms, as the median and the worst of ten trials:

| client | its process is frozen | its process is killed |
|---|---|---|
| The Java client | 282; 450 | 215; 478 |
| This client | 306; 568 | 228; 430 |
| The recipe's own code | 357; 675 | 243; 514 |

`acceptance/waits.py` measures this. Each client has five devices, one starting at each of five nodes, which claim every
20 ms without TLS. All ran on 12 AMD EPYC cores that other work kept busy, so compare the rows with each other only.
