# Reading clients in rounds

Topic: Speed and overload

[A later entry](beat.md) keeps the rounds to fleets, and lengthens them.

## Problem

On the warehouse load at 30,000 a second, an operation took 562 to 594 µs of CPU over five nodes, and the aim was 340 with a median claim within 5 ms.
This entry is about all of that but the state machine.

A profile of one node (async-profiler, 10,000 a second) is flat. The kernel has 20%, and no method of viewq's has 2%.

| thread | share | its largest parts |
|---|---|---|
| Ordering | 28% | Sending 6.5, replicas' drains 8, reading 6.6, ticks 1.6 |
| Apply | 27% | The state machine 12.6, admission and the rest of a turn's end 5.4, answers 2.5 |
| Clients | 26% | Sending 8.1, reading and TLS 4.9, decoding and checks 7.1, encoding 2.3 |
| The log's writer and the store's pools | 10% | Syncs 3.8 |

## The roofline

A minimal replicated queue with a real disk and sockets takes 46 to 70 µs on this kind of machine, and 110 with viewq's state machine. TLS adds up to 25.
So about 135 is the floor for five replicas that all apply. The same code takes 46 µs at saturation, so the rest is not instructions. It is cold caches:
a node woke 12,000 times a second, and decoding one small request took about 10 µs.

## Design

[Earlier pacing](threads.md#pacing) gave each thread a least time between its passes. A request crosses six such gates, so a round of 1 ms cost 3 to 4 ms.

Now there is one gate, at the entrance. A client thread looks at its sockets once an interval, and everything behind it stays self-clocked.

- **The interval follows the load**: none below 1,500 requests a second on the node, and 1 ms from there. A first version took 2 ms from 3,000, which [was too slow](#at-full-load). A pass that is longer than the interval waits for nothing.
- **Only reading is paced.** `PacedSockets` wraps Netty's epoll handler and parks in its place. Replies and timers wake it, and the sockets are still read before each timer, on which [holders' waits](holders-that-wait.md) depend.
  A test of just that caught a first form that gave Netty the time on another base than it expects.
- **A thread wakes the next at the end of its pass** (`Wakeups`), or after 0.5 ms. Otherwise the apply thread, which is quicker than the reader, sleeps and wakes for each request of a round.
  A second apply thread now joins after 1 ms instead of 0.25, or each round would wake all four.
- **Rounds fall on multiples of the wall clock**, so that a node's two client threads read together. Nodes whose clocks agree well within a millisecond then also share syncs, as on one machine they always do. That showed in the log's figure, but not in the sum.

## What each part gained

Variants took turns each second within one running cluster, six times each. Five nodes, the warehouse load at 10,000 a second with the interval forced, and a load average of up to 39.
The figures are µs an operation, with each node's switches a second in brackets.

| variant | the four kinds of thread | ordering | apply | clients | log |
|---|---|---|---|---|---|
| Before | 803 | 272 (3,467) | 272 (2,230) | 174 (2,669) | 84 |
| Wake-ups once a pass | 787 | 269 (3,510) | 264 (1,927) | 169 (2,406) | 85 |
| That, and rounds of 2 ms | 730 | 247 (2,858) | 258 (1,429) | 151 (1,695) | 73 |
| The same, each node with a phase of its own | 719 | 250 (3,131) | 240 (1,421) | 150 (1,747) | 80 |
| Rounds of 3 ms | 641 | 217 (2,385) | 230 (1,124) | 136 (1,296) | 59 |
| Those, and 150 µs between the ordering thread's passes | 648 | 217 (2,436) | 236 (1,149) | 136 (1,261) | 58 |
| No rounds, and 300 µs between them | 740 | 231 (1,554) | 263 (1,820) | 174 (2,432) | 71 |

At 30,000 a second the host stole five cores, so waits meant nothing and stalls made batches by themselves. Three runs gave 392, 443 and 451 before; 367, 442 and 459 with wake-ups once a pass;
342, 417 and 420 at 1 ms; 333, 419 and 420 at 2 ms; and 385, 421 and 422 at 3 ms.

The guess had been that wake-ups were most of the cost. They are not: rounds of 2 ms remove a third to a half of the client threads', and 6 to 9% of the CPU.
A round brings a node some twelve requests for thirteen groups, so each still has an entry, a turn and a connection of its own, all cold.
3 ms saves more at the lower rate, but was not taken: it leaves no room under a median of 5 ms.

## The short path

These change no decision. Each share is from the profile above, and is the most that it can have saved; alone, none stands out from the noise.

| change | share |
|---|---|
| A sequencer keeps who votes until a view or an incarnation changes, and counts only while something is unstable or a round is open | 1.3% |
| Its tick builds no streams unless a view or an heir is called for, and a replica keeps its route | 1.4% |
| A ping gets a kept answer, where it went through every group's sequencer and copied the map | 0.9% |
| Trusted nodes are bits, not a hash set | 0.6% |
| A dispatcher without calls skips its sweeps | 0.4% |
| Classes in place of lambdas at the hand-overs. With `PerMethodTrapLimit=0`, making a lambda is a call into the JVM: 4% in all, in dozens of places | 1.3% |

## At full load

The warehouse load at 30,000 a second with a million tasks, on a calm host, in turn. The new version (1f924158) had rounds of 2 ms, the short path, and all else that is new since 0.2.0: events, a smaller heap and heartbeats every 10 ms.

| | 0.2.0 | new |
|---|---|---|
| CPU, µs an operation | 519; 511; 495 | 594; 540; 548 |
| Claim p50, ms | 4.5; 3.5; 3.3 | 6.0; 5.1; 5.2 |
| Claim p99, ms | 15; 10; 11 | 16; 12; 14 |
| A node's cores: apply | 1.04 | 1.20 |
| Ordering | 0.85 | 0.69 |
| Clients | 0.65 | 0.60 |
| The log's writer | 0.21 | 0.20 |
| The collector | 0.05 | 0.24 |
| At saturation, thousands a second | 268; 354; 333 | 291; 280; 287 |

**The aim is missed by far.** The ordering and client threads gave back 0.21 cores a node, or 35 µs, and applying and the collector took 58 more.
The median was over 5 ms, so the round is now 1 ms at any load. That has not been timed on a calm host; on the noisy one it took about the same CPU as 2 ms.

## Not taken

| option | why |
|---|---|
| One client thread | 89 µs against 106 for two, but the same sum (443 against 436), in one run each of three nodes on a busy machine |
| Huge pages for code and `malloc` | Perhaps 3 to 5%, in two runs on the noisy host. Their cost in memory was not measured |
| Hurry a delivery only if its zone has a parked claim | Not built. The warehouse has thousands of waiting devices in 256 zones, so few deliveries would be spared, and the ordering thread would have to decode each |
| Order a plain write without its first visit to the apply thread | Not built. That visit has 5%, and much of it is reading rows that applying then finds in the cache |
| No timer for each request | The wheel's share was its lambdas, 0.4%, which are gone. It stays |
| Client sockets on the ordering thread | Not built. Those threads together take 1.3 to 1.4 cores on the busiest node, even at 10,000 a second |

## What is left

[A later entry](request-path.md) measures most of these steps, and changes the interval.

The cost is per entry and per request, not per pass. From 550, reaching 341 takes 210 µs. These are estimates, and they overlap, so it needs nearly all of them:

| step | µs |
|---|---|
| Cheaper applying, which is 200 now. `Rows.find` alone misses the cache for 3.3% of a node, and decoding makes a string of each name on each replica | 50 to 70 |
| Drop the trap flags, once a warm-up compiles the flush | 40 |
| Allocate less, or give the young generation more room: the collector went from 8 to 40 | 25 |
| One frame for all groups' acknowledgements and news of stability, taken without a full drain of each replica | 20 to 30 |
| Fewer pings. Waiting Java clients ping every 500 ms and idle connections every 20 s, which works out at 12,000 TLS round trips a second beside 30,000 operations | 15 to 25 |
| Generated codecs on the node. Protobuf's lite runtime walks every field of a schema to size, copy or write a message | 15 |
| Huge pages for code and `malloc` | 15 to 25 |
