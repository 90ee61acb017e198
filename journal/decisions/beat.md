# A beat for the ordering thread, and rounds only for fleets

Topic: Speed and overload

## The problem

On the warehouse load at 30,000 a second, the ordering thread and the log took 124 µs of an operation's 333, against 6 at saturation.
Clients were read [in rounds](read-rounds.md) of 1.8 ms, but all that followed was driven by events. For each round a node made 11 passes, 15 writes to its four peers and 1.6 syncs, since each peer's appends and acknowledgements came by themselves.
By the differences below, a pass costs about 20 µs, a write with its reading 30, and a sync 170.

## How it was measured

Variants took turns every 250 ms, in a shuffled order, within one cluster of five on 32 AMD EPYC cores. It had 40,000 devices with TLS.
CPU is µs an operation on the apply, ordering, client and log threads of all nodes. A wait is a write's mean time in its node, plus half of the time between reads. Counts are a node's, each second.

| variant, on a calm host | CPU | ordering | log | passes | writes | syncs | wait, ms |
|---|---|---|---|---|---|---|---|
| Rounds of 1.8 ms, as before | 301 | 98 | 26 | 6,163 | 8,442 | 904 | 3.4 |
| Rounds of 2.5 ms | 281 | 87 | 21 | 5,330 | 6,920 | 684 | 4.1 |
| One sync a round | 289 | 91 | 17 | 5,477 | 7,374 | 504 | 4.1 |
| One sync, 0.7 ms into each round | 280 | 90 | 18 | 5,517 | 7,617 | 543 | 3.9 |
| Peers are read four times a round, and tasks run at once | 289 | 83 | 26 | 3,559 | 7,285 | 863 | 3.9 |
| Four passes a round, and no others | 266 | 69 | 21 | 1,997 | 5,169 | 807 | 4.4 |
| Those, with one sync | 257 | 66 | 16 | 1,980 | 4,964 | 538 | 4.7 |
| Three passes, with one sync | 252 | 61 | 16 | 1,587 | 4,245 | 552 | 4.9 |
| A second apply thread after 1 ms, not 0.25 | 298 | 97 | 26 | 6,238 | 8,426 | 904 | 3.5 |

Nearly all lie on one line, at 30 to 40 µs for each millisecond. Pacing the reads alone gains little, because every other wake-up still sends what is owed.
And they need the nodes' clocks to agree within a fraction of a millisecond, which one machine gives for nothing.

## One beat: built, and taken out

Commit 352f8ff8 has one period, of 1.2 ms. The ordering thread makes one pass in each, whatever arrives, and the client threads read 0.45 ms before it.
A pass carries the appends of one beat, the acknowledgements of the last and the news of the one before. So each peer gets one write a beat and the log one sync, and no clocks need agree.

I expected an entry to be stable after two beats, and so a wait of 3.8 ms. A first run, on a host that took seven cores, seemed to bear that out: the wait rose by about 1 ms, from 8.4. A calm host did not.

| variant | CPU | ordering | log | passes | writes | syncs | wait, ms | 256 devices in a closed loop, thousands a second |
|---|---|---|---|---|---|---|---|---|
| No rounds and no beat | | | | | | | | **89** |
| Rounds of 1.8 ms | 337 | 102 | 26 | 5,369 | 7,451 | 815 | 3.7 | 65 |
| A beat of 1 ms | 282 | 61 | 23 | 991 | 3,833 | 808 | 4.9 | 49 |
| 1.2 ms | 270 | 55 | 21 | 830 | 3,258 | 737 | 5.4 | 47 |
| 1.2 ms, and replies wait for the next read | 265 | 56 | 21 | 829 | 3,239 | 699 | 6.0 | |
| 1.5 ms | 259 | 51 | 19 | 663 | 2,609 | 600 | 6.5 | |

The rounds' turns happened to get 27,000 a second, which spreads fixed costs over fewer operations; at 30,000 they would take about 310.
So the beat saved some 40 µs for 1.7 ms, which is worse than longer rounds, and past 0.4.0's median. The waits fit three beats and more, presumably because a pass and a sync often outlast one.
It does send 56% fewer packets, and was not timed between real machines, where rounds lose their common clock. It may be the better design there.

## What stays

| change | gain by itself |
|---|---|
| **Rounds only while connections have at most 25 requests a second each** | The closed loop above: 89,000 against 65,000, at 110 µs an operation against 109 |
| Rounds of 2.4 ms, [later undone](#back-to-18-ms) | By the first table, about 17 µs for 0.6 ms |

The first was the surprise. A client that sends its next request at once cannot get more than one through in two rounds, and its requests come in batches by themselves. A connection with 40 ms between requests is not waiting for the node.
The price is paid by a steady load on a few shared connections. It is answered sooner, and by [earlier figures](request-path.md#pacing) takes about a tenth more CPU.

## Not taken

| option | why |
|---|---|
| A beat at saturation | With 1 and 2 ms the four kinds of thread took 34.4 and 33.6 µs against 34.3, and the rate fell by 1 to 3% |
| A pass as soon as a sync ends | 10 µs more than the plain beat for 0.45 ms less, on the busy host |
| One sync, 0.7 ms into each round | The best trade in the first table. But a request at a follower, as most are over HTTP, would just miss that sync. Not timed |
| Holding a pong until the waiting claim before it is answered | Not built. By counts it would save 4 µs |
| A node's heartbeat in place of waiting clients' pings | Not built. It would save only their reading, about 6 µs, and needs a new revision of the protocol and of both clients |
| Reading sockets without Netty's pipeline | Not built. In a profile the pipeline and its TLS handler had under 2% of a node, apart from the kernel and BoringSSL |

## Back to 1.8 ms

[Three runs of each build](../measurements/the-new-engine.md#three-runs-each-at-9769e088) then gave a claim a median of 4.9 ms, against 4.5 in 0.4.0. The cause was the longer round. It also spaced the syncs by 1.2 ms instead of 0.9, since `SyncPace` allows a fixed number in each.

Variants took turns every third of a second in one cluster, on a calm host, at 30,000 a second with half a million tasks. Each had about 59,000 timed writes.
CPU here includes the load's own processes, so only its differences compare with the tables above. The last column adds half a round to the median.

| round, ms | syncs in each | CPU-µs an operation | a write in its node: p50, ms | p90 | p99 | with the wait to be read |
|---|---|---|---|---|---|---|
| 2.4 | 2 | 476 | 2.66 | 3.6 | 5.6 | 3.86 |
| 1.8 | 2 | 523 | 2.48 | 3.9 | 6.2 | 3.38 |
| **1.8** | **4** | 530 | 2.23 | 3.6 | 6.0 | **3.13** |
| 1.5 | 2 | 533 | 2.31 | 3.5 | 5.8 | 3.06 |

The shorter round by itself gains 0.5 ms, which would only have matched 0.4.0. Four syncs gain 0.25 ms more for 7 µs, so both were taken. Rounds of 1.5 ms are as good on this load.

**The price is 54 µs, about a sixth of the nodes' CPU if it all falls on them**, where the first table had led me to expect 17 for the round. Some of it is probably the load's, which gets its answers in smaller batches.
So this moves away from the aim for CPU, which was out of reach anyway, to keep the rule that nothing gets slower. The p99 did not fall: 6.0 in the node against 5.6, after up to 0.6 ms less in the socket.
Rounds of 2.4 ms with four syncs were not timed, and may be the better trade.
