# A node's return, and its first flush

Topic: Replication and failover

## Problem

With [early takeover](early-takeover.md#at-full-load-the-first-failover-got-worse), a cluster's first silent node cost 526 to 611 ms at full load, where 0.2.0 took 343 to 400.
The suspects were cold code on the successor, clients that dial late, and the smaller heap. All three were about the takeover, and the takeover was not it.

## The trace

Each thread's CPU time was read every 50 ms, beside the nodes' logs and the JVMs' logs of loaded classes and discarded code. *Full* runs had 30,000 operations a second and a million tasks,
on 32 otherwise idle cores, of which they used 21 to 23. *Small* runs had 9,000 or 10,000 a second beside other work, and each is a single trial. The node was frozen for 2 s.

| full runs, longest wait in ms | at the fault | at the return |
|---|---|---|
| Present heap, first trials | 142; 107 | 670; 691 |
| Second trials | 110; 96 | 756; 141 |
| A heap with 3 GiB of room, first trials | 121; 103; 109 | 1,569; 819; 100 |
| Second trials | 105; 103; 104 | 81; 594; 74 |

A third cluster with the present heap is left out, since its host was busy: 453 and 197 at the fault, 466 and 1,285 at the return. So the heap is not the cause. It does raise the usual longest wait in 100 ms, from 15 or 16 ms to 20 or 23 in calm runs.

**The return.** The slowest operations were claims in the busiest group, sent 200 to 700 ms *after* the node woke. A replica served as soon as it had been handed the log, but it then had 2 s of that group to apply,
little faster than more came. Other requests are hedged after 120 ms. A long poll is not, since the node answers its ping.

**The first flush** took 55 to 75 ms from the doubt to the views in a small run, and the second 10 to 20. In the first, each survivor linked 18 lambdas and lost 6 compiled methods, mostly those behind records' `equals`.

## What each step gained

| step | small runs | full runs |
|---|---|---|
| A group in memory goes through two failovers and a handover as the node starts (`Rehearsal`), and groups share a reading of the uptime | First flush about 30 ms; 0 to 2 methods lost in all, not 24 | With the next two: at the fault 90 to 158 ms in six trials, against 107 to 184 |
| A replica passes requests on until it has *applied* what it missed (`CatchUp`) | Return 205 ms, with 60% of the load in one group | |
| Requests that gathered in the pause go in at about 3,000 a second, last read first (`StaleErrands`) | Return 30 ms, likewise | Return 585, 345, 610, 81, 175 and 70 ms, against 552, 400, 408, 476, 1,008 and 63 |
| Waiting claims and reads are not held in that queue | | Not measured |

Passing on alone only moved the burst. Nearly every device had sent the frozen node one request, and those thousands of dead copies were then ordered at once, in front of everybody's new work.

The queue caused the waits that were left. They were wake-ups and one look-up, and no longer claims that find work. A node cannot tell a request that came just after the pause from one that came in it, and a claim
that waits has no second copy to rescue it. That cause is inferred from the kinds of operation, not traced.

| option for the old requests | why not |
|---|---|
| Refuse them | A client that has waited out a short pause would get an error. In a prototype, refusals also made clients dial by the thousand |
| Drop them | The node cannot know that their clients have gone elsewhere |
| Have clients abandon every hedged copy | It costs a write for each hedge, and does nothing for HTTP or for earlier clients |

The compiler's flags against speculation stay. The rehearsal covers only `group`, and a kill or a return still discards methods in Netty, the ports and the relay, even with them. Running without them was not measured.

## Found on the way

- **With 640 groups**, each view had the node sort all its groups three times, to tell its witness the same thing again. That was 18 of the 141 samples of an ordering thread during a failover. Such a thread is busy even when idle:
  ticks take over half of its time, and `OverflowGuard` and `Mover` an eighth each.
- **A replica never caught up** in one seed, which had room for seven deliveries. Deliveries that nobody waits for gather until the dispatcher's tick, and they held the memory that the next read needed. So it applied
  140 entries a second, as many as clients added. A replica that is not serving now gathers none, which takes `TightMemoryScenariosTest` from 880 ms to 70.

## What is left of the fault's 100 ms

About 45 ms pass until a majority doubts the node, since the limit learns from the nodes' own hiccups. The flush and the first entries after it are eight hops and three syncs, each of which waits for a pass
of a busy thread: 30 to 40 ms. The backlog takes the rest. Shorter passes shorten all three.

## With 10 million tasks

Commit `9a9ae049` ran `silent` at 30,000 operations a second on a quiet machine: three trials on each of three clusters. Every answer was right, and no healthy member was removed.

| longest wait, ms | trials | median | worst |
|---|---|---|---|
| At the fault | 110, 87, 144; 122, 104, 111; 171, 91, 106 | 110 | 171 |
| At the return | 557, 112, 216; 63, 348, 176; 160, 150, 99 | 160 | 557 |
| Either | | 171 | 557 |

The fault alone is within 120 and 250 ms, and the return is not. The worst wait was again that of a device which woke 0.45 s after the node.
