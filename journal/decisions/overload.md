# Overload

Topic: Speed and overload

## The problem

At three times its capacity a cluster went on serving, but refusals took 4 s or more, tens of thousands of
requests ended as `outcome_unknown`, and devices waited as long as the overload lasted. From the client's thread
to the delivery, every queue was first come, first served and bounded by size alone: megabytes for each of 64
groups, which is seconds. A first attempt refused new requests once a replica's messages had been slow for half a
second, as CoDel does. It changed little (p99 of a refusal 3.9 s, from 4.1), since it left all those queues long and
could not tell a device from a flood.

## The design

A queue can be fair only where it can be reordered, which is before the multicast. So that is where it must form.

| part | does |
|---|---|
| `Window` | Limits what a replica has in flight, so that a round trip takes twice the quickest, plus 10 ms |
| `FairQueue` | Holds the rest. Zones take turns, then sessions, by the work that a request is |
| `Lane` | Refuses a session's new requests when they would wait over a second |
| `Throttles` | Holds a refused session to 100 ms of its own service, on the connection's thread |

A second is long on purpose. Until then nothing tells a flood from a burst, or from a client that waits for its
answers, and those should only be delayed. Only a session that sends on after a refusal gets the short queue.

## Measured

`./viewq bench --scenario overload --servers 3 --devices 2000 --rate 2000 --duration 30s --warmup 15s --connections 8`,
with two cores for each node, two for the load, and the data in memory. One run each; the capacity found varied
from 110,000 to 171,000 operations a second. The load's two cores could not keep up with three times that, and
waits count from when a request was due, so those of refusals are partly the generator's.

| | served, % | devices' p50, ms | devices' p99 | p50 of a refusal | view changes |
|---|---|---|---|---|---|
| No window and no throttles | 75 | 13,132 | 31,638 | 3,277 | 0 |
| No throttles | 62 | 531 | 7,897 | 3,897 | 0 |
| A fixed window of 1,024, and throttles | 72 | 307 | 4,440 | 1,192 | 0 |
| **As chosen** | 78 | 56 | 476 | 267 | 42 |

Those view changes are one failover of a node's 21 groups and its return; [see below](#view-changes).

Earlier, when the same cluster's capacity was 58,000 and the
generator kept up, it served 97% and changed no view; refusals had a p50 of 7 ms and a p99 of 74 ms.

The window costs nothing at saturation. With 8,192 devices on that cluster, it served 85,690 operations a second
against 82,860 without it, and 63,827 against 60,818 in one zone.

## Slow refusals were the generator's

At full size a refusal's p99 was 2.9 s, and later 752 ms. Counting each half second by kind showed that a refused request
had waited about 30 ms for the node, and 20 to 440 ms to be sent. The generator kept a future for each request, so its
collector paused for 30 to 90 ms twice a second, and its six threads got half a core each among the nodes' threads.
It now keeps nothing, as the time travels in the request's id, and has three times the threads. At 770,000 requests a
second it was then 3 to 7 ms late, and the p99 was 119 ms on 24 saturated cores.

The throttles make 99.7% of the refusals. The slow ones, of 2 to 3 s, are requests that were queued and then ran out
of time: under 0.1%. Finding the session without decoding the request would spare the client threads a tenth at most.

The scenario took its normal p99 two seconds after saturating the cluster. That was once 53 ms, and made any recovery
look good. It is now taken before the first flood.

## View changes

They came again in two runs with `-Xlog:safepoint` on, and each time one node had been stopped by its JVM.

| nodes | view changes | the silent node's time to reach a safepoint |
|---|---|---|
| Three, each on two cores that other work also used | 21 | 369 ms |
| Five, sharing 24 cores with the load | 26, in the first flood | 179 ms |

ZGC's pauses take microseconds, but each waits until all threads in Java code have stopped, and heartbeats wait with it.
With `-XX:+SafepointTimeout`, the threads that were over 30 ms late were apply and client threads, and a profile of those
moments showed ordinary work. So they were probably waiting for a core. The second stall also came as the heap grew,
which [can stall a node by itself](garbage-collector.md#a-heap-that-grows).

## What failed

- **Refusing only in the dispatcher.** Refusals then wait in the same queue as deliveries. On busy cores requests
  waited there for up to 3 s before anything looked at them.
- **A window and nothing else.** A node whose collector or compaction takes one of its two cores falls behind the
  others, whose windows do not see that. Its own closed to a few messages, and its devices' p99 was 2.7 s. Each queued
  session now widens the window by one, and a node may always have 256 small operations in flight (`Allotment`).
  Making a group wait for its slowest replica would also cure it, and would let one slow node slow them all.
- **Lifting a throttle after a pause of 100 ms.** Any hiccup lifted it, and the flood built its long queue again.
- **Refusing once a call had waited a second.** At three times the load, three seconds' worth is queued by then.
  The lane now predicts the wait from its pace.
- **Shrinking the window to what is in flight.** Deliveries come in runs, at whose end nothing is. In a model with a
  round trip of 40 ms that cost 37% of the throughput.

Not reading from a flooding connection was weighed, not built: one connection carries many sessions, and pings.

## Waves

One producer with 32 batches of 1,000 tasks under way put all of them ahead of each claim. On five nodes that shared
six cores, the group's claims had a p99 of 530 to 790 ms. With the fair queue it was 61 to 133 ms on three nodes
there. Small requests now also pass a full window. On one node with six cores, five waves gave 13 to 74 ms; with 15 ms
of slack and no passing, 23 to 81 ms. That is within the noise, because the tail had another cause: single write-backs
of 30 to 120 ms. The first guess was the bound on unwritten bytes. But each write-back also scans a few sessions for
expired ones, and a scan waited for the group's last write. The sweep can do with stale keys, so a scan no longer waits.
Tasks that come due in a deep queue are now also packed at once, as new ones are, and not left to fill the cache.

Three nodes on six cores, with the data in memory; a figure for each trial:

| | before | after |
|---|---|---|
| `wave`: p99 of the group's claims, ms | 60; 61; 47 | 52; 48; 41 |
| `coming-due`: the same | 67 | 31; 45; 49 |
| Until the million are ready, s | 13.0 | 10.5; 12.0; 12.4 |

Nothing slows enqueues when the store's writer is behind, short of stopping the group at 32 MiB. Ending a delay reads
and rewrites the task's row and moves it between indexes, about 12 µs in all, so a million in a second needs another design.
