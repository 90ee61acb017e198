# Restarts in turn, and two failures at once

Topic: Replication and failover

## Problem

A crash cost about 75 ms, but `rolling-upgrade` at 30,000 operations a second cost 1,259, against a target of 300. `two-silent` cost 591 ms in one trial.
The guess was that a node calls itself ready too early, and is given roles while its code is cold. It was wrong. **On one machine a rolling restart still misses its target.**

The tracer read each thread's time on a core and in the run queue. Clients wrote down each copy of each call that took over 45 ms, and nodes their roles and how many of their groups were behind.
Each figure is one trial. Only the full run had a machine to itself. The waits in rolling restarts are the tracer's, and count from a call's first copy, or for a wake-up from its task.

## A rolling restart runs out of cores

| run | cores in use before; during | longest wait, ms |
|---|---|---|
| 20,000 devices, 10,000 a second, up to the fifth stop | 9 to 12; up to 21 | 88 |
| 40,000 devices, 15,000 a second, six restarts | Not recorded | 81 |
| Three nodes held to 16 busy cores, 24,000 a second | 8; 14 | 2,255 |
| Full: 40,000 devices, 30,000 a second, 32 cores | 19; 26 to 27, with 33 to 59 threads waiting | 1,385 |

The full run had a build that is ready only once every group has applied what it missed. That was no cure, and was not kept. At its five worst moments, the node that had last stopped had no role at all.
The slowest calls were to the others, in over a hundred zones at once.

| moment of the full run | wait, ms | cores for the drivers' handshakes | for applying, normally 4.7 |
|---|---|---|---|
| The second node's JVM starts | 1,385 | 5.5 | 3.2 |
| It catches up | 922 | Under 1.8 | 5.8 |
| The third sends its clients away | 1,012 | 4.5 | 4.3 |
| The fifth does | 862 | 3.8 | 4.4 |
| It catches up | 576 | Under 2.4 | 7.1 |

The nodes' compilers take two to four cores more. On separate machines, the devices' handshakes and a restarted node's work would not take the other nodes' cores. There, with 130 million tasks and before the slower farewell, five restarts in turn cost 193, 150, 193, 186 and 175 ms, while calm minutes had 106 to 156.
The bench also stops a node every 11 to 16 s, before clients have replaced their standbys. With 1,000 clients, a roll took four dials for each.

| option | result |
|---|---|
| No client goes back to the standby that it drew within a minute of a node's leaving | Dials fell from 3,962 to 3,448. But those in a farewell, which come together, rose from 138 to 420. Not kept |
| **A farewell at a third of the pace** | Kept. The full run cost 745 ms: stops at most 138, and returns 159, 298, 745, 189 and 222, while the node caught up. A stop takes up to 8 s longer, which also spaces the restarts. That run had the changes below too |
| Dialling a new sequencer later than within 20 s | Not built. Clients would pay a hop for longer after every failure |
| A low priority for the drivers' handshakes | Not built. It would change the bench, and not the product |
| Hedging only at the standby's word | Not built. In the run with three nodes, hedges added a third to the slow calls for a second, and then died away while the waits stayed |

## Two silent nodes

With 8,000 devices and 6,000 operations a second, two trials cost 702 and 483 ms. After these three changes to the Java client they cost 254 and 250. The changes ran together, and the traces of single calls tell them apart.
They have not been compared at full size.

| cause | change | those calls, ms |
|---|---|---|
| A node froze between its pong for a claim and the claim's answer. The standby could send no word, and the next ping was 500 ms away | A claim that may wait gets one more ping, after two hedge delays | 701 before, in one call. None was seen after, but the window is narrow |
| After a role went home, the old sequencer's connection lapsed in 12 s, while the new one is dialled within 20. Left with one connection, the client dialled the other silent node | Both connections stay until the sequencer has answered | 483 to 249 |
| The pings that lead to a third node waited for the second hedge | They go when the standby has been silent for one hedge delay | The dial came at 214 to 239, not 265 |

The five hedge delays before that dial stay, since [less patience](client-failover.md#when-to-dial) has turned stalls into storms of handshakes.

`aParkedClaimMovesAtItsStandbysWord` now lets the early ping be answered before it silences the node. Otherwise that ping would move the claim, and the test would pass without the word.

## A first failure

Within half a second of a small cluster's first kill, the survivors discarded three optimised methods and the drivers four. Two were `Service.delivered`, for a lambda, and the drivers' were for the first `throw` in `TlsChannel`.
But the nodes began 107 compilations, the drivers 54 and the bench 61, and the drivers' compilers took up to seven cores. So most of what is left is probably code that is hot for the first time.
A node that wakes from its first pause also discards code, in `Unread`, `DelayedCaller` and `Router`. That is unchanged. The lambda is now made ahead, and the exception in a method of its own. What those two gain was not measured.

## When all nodes return at once

Five nodes on six busy cores were killed under 8,000 clients, and started again. In the next 30 s they accepted 47,000 connections, where 16,000 were needed, and the last client was answered after about 42 s.
A client whose handshake is late dials the next node, and keeps the earlier attempts open. A limit of three open handshakes would bound that, but could strand a device whose address changes among them. It was not built.
