# Why a cluster's first failover took three seconds

Topic: Replication and failover

## The problem

At full size (40,000 devices, 30,000 operations a second, TLS), the first kill or SIGTERM of a cluster's life cost 2.7 to
3.5 s in every run, and later ones 47 to 159 ms. In service nearly every failure is a process's first.

Every thread's CPU and run-queue time was read from `/proc` ten times a second, beside
`-Xlog:deoptimization=debug,class+load` from every JVM. Later runs also traced each slow call's copies in the client. The
machine was a KVM guest on which the five nodes and five drivers had 24 cores, and used 15 before the fault.

## What happened

| after the kill | cores | what |
|---|---|---|
| 0 to 30 ms | | The flush, as quick as ever. Each survivor throws away 106 to 131 optimised methods, nearly all for a branch or a class that it had never seen |
| 0 to 400 ms | 6 to 8 for the nodes' compilers | The ordinary path runs in the interpreter, and waits pass 120 ms |
| From 400 ms | 5 to 9 for clients' handshakes, 2 for the nodes', 5 for the drivers' compilers | Each client that has waited four hedge delays dials another node, and sends its next requests there |
| Until 4 s | all 24, with 100 threads waiting | The handshakes keep everything late, which causes more handshakes |

So the compiler started it, and the client made it last. The same storm followed any stall of 150 ms: in one second
trial it came with the node's return, and cost 1,458 ms. Class loading (23 classes) and the flush were not to blame.

## What was changed

Each row includes those above it. These are single runs, the rows marked * beside other work on the same cores.

| build | longest wait in the first second of the first kill, ms | of that whole trial | of the second trial |
|---|---|---|---|
| As it was | 2,675 | 2,806 | 1,458 |
| A [client that stays](client-failover.md#when-to-dial) with late nodes; the compiler at a low priority* | 742 | 742 | 438 |
| A hedge delay that forgets; four compiler threads | 261 | 261 | |
| No speculation in the compiler | 107 | 1,510 | 93 |
| The heap whole from the start; classes loaded ahead; a paced replay; three compiler threads at the usual priority | 99 | 183 | 78 |

- **No speculation.** `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` has the compiler keep the branches that it has not
  seen taken. That left about 20 discarded methods, half of them from type speculation, which went too. Loading the group
  protocol's classes at start-up leaves one or two. `scripts/bench-apply` showed no cost beyond its noise, in one run each: 10.8 µs an operation
  before and 12.1 after on the node that answers, and 4.9 and 4.4 on a follower.
- **The heap.** The 1,510 ms began when one node's heap first passed its initial 2 GiB, and its ordering thread slept for about 250 ms.
  [Nodes claim their heap ahead](garbage-collector.md#a-heap-that-grows), but not on loopback, so the bench now starts them with it.
- **The replay.** A returning node had all 64 groups' missed entries read and sent within 300 ms, and the survivors' clients waited
  110 to 320 ms. Each feed now adds to the group's own rate only enough to finish in three seconds. The first design kept a debt
  that could not go below zero, which on paper never catches up with a group that orders more than one read a tick.
- **SIGTERM.** A node now [asks its clients to move](client-failover.md#a-node-that-leaves) before it hangs up.

| option | why not |
|---|---|
| Rehearsing a failover in each new process | Not built. It adds seconds to each start, and covers only the surprises that were rehearsed. |
| The JDK's ahead-of-time cache, trained on failovers | Not built. It would also link lambdas ahead, which cause most of the discards that remain, but needs a training run for each installation. |
| Only the quick compiler | It costs a quarter of the throughput, and has no AES instructions. |
| Compiler threads at a low priority | Tried. It needs `ThreadPriorityPolicy`, which as root also raises other threads, and it could starve the compiler on a busy machine. |
| Giving a returning node its quiet groups first | The slowest handover seen, 76 ms, was already the last of its trial. |

## Two silent nodes, and growth

The first `two-silent` trial cost 1,434 ms. The clients that had lost both their nodes dialled after 370 ms, and then queued for
a second behind the two handshake threads that each driver had just been limited to. They now get a quarter of the cores. When the two nodes
woke, clients went back to them although they were five seconds behind, and waited up to 1,273 ms. A client now keeps the replica that serves it.
That was not enough: a later `silent` trial cost 574 ms at the node's return, since clients still hedged to it. They now leave it 6 s to catch up.

A `two-silent` trial straight after a rolling restart cost 3,879 ms, nearly all of it handshakes, which took 6 to 8 cores in the drivers and 3 in the nodes.
Clients choose standbys among the nodes that have not lately failed, which probably had gathered them on one node. That is not mended.

Growing from five nodes to ten went from 9,126 ms and 13 failovers to 1,138 ms and none, with no change to the moves. The worst second was
that in which the five new JVMs joined. All 24 cores were busy, 55 more threads were waiting, and the busiest sequencer's ordering thread ran for 30 ms in
each 100 and waited for a core for 65. Each old node also lost 6 to 16 compiled methods to its first move, mostly for lambdas.

## The defences in 0.3.0

| risk | defence |
|---|---|
| Compiled code that has never seen a failure is thrown away at the first one | The launcher turns the compiler's speculation off, and a node rehearses failovers in memory as it starts |
| Late answers make a fleet dial other nodes, and the handshakes delay everything further | The Java client [stays with nodes that still talk](../../docs/java-client.md#failover) |
| A returning node's catching up crowds out the survivors' clients | It is spread over a few seconds, unless the group needs that replica |
| A node that wakes is seconds behind, with thousands of old requests in its sockets | It passes new requests on until it has caught up. It skips the old ones that clients have abandoned, and paces the rest |
| A stopping node has a client's only connection | The node [asks its clients to move](../../docs/internals/architecture.md#checkpoints-and-shutdown), and serves them until they have |

## What is left

A returning JVM takes about six cores for a second, as it replays and compiles. On one machine those are the survivors'
cores, and that is the longest wait of most slow trials. Without any fault, this guest's longest wait in a second was 20 to 60 ms.
