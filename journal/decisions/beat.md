# A beat for the ordering thread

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

## The design

There is one period (`Beat`). The ordering thread makes one pass in each, whatever arrives, and the client threads read 0.45 ms before it. Timers and replies do not wait.
A pass carries the appends of one beat, the acknowledgements of the last and the news of the one before. So each peer gets one write a beat and the log one sync, and `SyncPace` is gone.

The period is 1.2 ms, in which a pass and a quick sync fit. An entry is then stable two beats after it was sent, if two followers beat between the sequencer's beats. Separate machines mostly do so by chance, and on one machine the nodes' numbers spread them.
It uses the monotonic clock, and needs no agreement. From 1,500 to 3,000 requests a second on a node it is 0.6 ms, and from 30,000 there is none.

Each step of a flush now waits for up to a beat on a busy node. The failure detector has its own thread, and no beat.

## Its gain

With a period of 1.3 ms, on a host that took seven cores, the CPU fell from 322 to 306 and the ordering thread's from 84 to 64. Writes fell from 4,814 to 2,521. The wait rose from 8.4 to 9.5 ms.

## Not taken

| option | why |
|---|---|
| A beat at saturation | With 1 and 2 ms the four kinds of thread took 34.4 and 33.6 µs against 34.3, and the rate fell by 1 to 3% |
| A pass as soon as a sync ends | 10 µs more for 0.45 ms less, on that busy host |
| Replies wait for the next read | 7 µs less there. But a client that asks again at once would take four beats for each request, not three |
| Holding a pong until the waiting claim before it is answered | Not built. By counts it would save 4 µs |
| A node's heartbeat in place of waiting clients' pings | Not built. It would save only their reading, about 6 µs, and needs a new revision of the protocol and of both clients |
| Reading sockets without Netty's pipeline | Not built. In a profile the pipeline and its TLS handler had under 2% of a node, apart from the kernel and BoringSSL |
