# What an idle node costs

**Problem.** A node with 64 groups and no requests took 0.16 cores, and the aim was 0.05. Two thirds was the ordering thread. Every 10 ms it ticked and drained each replica, and its guards went through every group's roster.

## Method

Five nodes on loopback, each with another variant, so that all met the same machine. The figures are thousandths of a core from `schedstat`, without the compiler's threads, over 15 s after 40 s in the first run and
20 s after 60 s in the second. The machine's load average was 40 to 48 on 32 cores, which makes each wake-up dearer. A variant's neighbours differ from it, and the places were not changed between runs.

| variant | ordering thread | whole node |
|---|---|---|
| Before | 111; 107 | 167; 165 |
| Quiet replicas tick every 50 ms | 72; 69 | 128; 121 |
| The disk and log guards return at once while nobody is short | 100; 91 | 158; 141 |
| Timers share wake-ups, at multiples of their periods | 122 | 183 |
| The first two, which were kept | 66 (with the third); 59 | 127; 112 |

Shared wake-ups were my first guess, and gained nothing: they cut the ordering thread's from 332 a second to 285, since most come from its links. That code was dropped.

## Quiet replicas

A replica is quiet once it has been ready for 100 ms with nothing appended, nothing undelivered, no new suspicion and no search. It then takes one tick in five. Events are handled at once, as ever.

- **Nothing can hang.** The other design was to compute each replica's next deadline and sleep until then. It would save more, but a forgotten deadline stops a group. Here a mistake delays a timer by 40 ms at most.
- **The clock is still advanced at every tick.** Otherwise an event would find it 40 ms behind, and the timers that it set would end early.
- **A suspicion ends the quiet.** The first form missed that, and a scenario failed under every seed: a node that restarted within 50 ms was never seen to be away, so its slow links were not forgiven.

## What is left

The profile is now flat. The node wakes about 900 times a second (ordering 320, the detector 250, the collector's director 100, and about 50 each for the directory, the relay, the clients and the appliers), and each wake-up
runs on cold caches. Reaching 0.05 needs fewer of those: one roll call for all groups that two nodes share, and threads that sleep until they have work.

## After heartbeats every 10 ms

One run with TLS, at a load average of 70 and with a profiler on one node, gave 0.19 cores a node. So the target is further off, and the detector alone now exceeds it.

| thread | thousandths of a core | wake-ups a second |
|---|---|---|
| Ordering | 73 | 325 |
| Detector | 54 | 468 |
| Relay | 14 | 126 |
| Apply | 11 | 26 |
| Directory | 10 | 99 |
| Clients and accepting | 9 | 69 |

The profile is still flat. Of the node's samples, the replicas' ticks have 7%, the detector's 5%, `OverflowGuard` 3.5% (it asks every group's store a question every 10 ms) and `Mover` 3% (it rebuilds each group's list of peers).
Trimming those would not reach 0.05. It takes a state of the whole node: once no group has had an entry for 2 s, when no sequencer is doubted anyway, heartbeats and all ticks could run at a fifth of their rate. That has not been built.
