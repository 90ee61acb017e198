# What an idle node costs

Topic: Speed and overload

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
Trimming those would not reach 0.05. It takes a state of the whole node: once no group has had an entry for 2 s, when no sequencer is doubted anyway, heartbeats and all ticks could run at a fifth of their rate.

## Fewer heartbeats

The format of a heartbeat was frozen, and `Paces` judges a peer by its silences. So both ends must agree on when fewer will do, without saying so.

| design | verdict |
|---|---|
| Each node slows when its own groups are idle | Not built. A busy neighbour would find it late, and learn to tolerate long silences. |
| A flag in the heartbeat | It changes the format. |
| Answer quick heartbeats with quick ones | Not built. Two nodes would keep each other awake. |
| The detector also ticks less often | Not built. `Paces` counts time in ticks, so every verdict and tolerance would stretch. It would save about 0.004 cores, by the profile. |
| **Both ends read it from the heartbeats** (`Repetition`) | Chosen. Each already names both logs' syncs, so a write on either node is news. |

After 7 s without news a receiver allows for gaps of 50 ms, and after 8 s the sender leaves them. News goes out at the next tick and ends both. A peer that has not slowed half a second later is of an
earlier version, and gets every heartbeat again. One new node beside four of the pinned commit, idle for 90 s, logged no doubt.

The receiver counts each heartbeat that is left out as if it had come on its tick. My first form excused the whole gap. On paper that made idle peers look up to 10 ms nearer than a busy one, which could then be judged slow.

**The price** is that a node which goes silent after 7 s without a write is noticed up to 40 ms later. That also holds for a cluster that serves only reads. In the simulator, a write sent at that very moment took 81 ms,
where it takes under 60 otherwise. The first threshold was 3 s, and `PaceScenariosTest` caught it, since it holds a write after 3 idle seconds to 60 ms. That test is unchanged, and a new one holds a write after 20 s to 100 ms.

## Fewer ticks

Once every replica has been quiet for 7 s, the ordering thread rests (`QuickTimers`). It wakes each 50 ms, and replicas tick each 100 ms. A follower's dispatcher without calls ticks each 500 ms, and moves are checked each 600 ms.
The first replica with work ends the rest within its pass. Sequencers' dispatchers keep their ticks, so leases and delays end as before.

- **Why not 250 ms for replicas.** One that has not ticked for 300 ms counts as having been away, and a sequencer resigns 500 ms after its last good tick.
- **Why the rest must end at once.** A claim that waits on a follower learns of a task only at the sequencer's next tick. `RestScenariosTest` fails without that.
- **A timer that always ran** for the sake of rests shifted the simulator's dice, and `BusyFollowerScenariosTest` failed at 84 ms. The timer now runs only during a rest.
  That test depends on its seed: stretched from 20 trials to 600, in a group that never rests, 12 were over its limit.

Links' checks now share their loop's other wake-ups, a node that writes nothing measures its disk twice a second, and several ticks no longer build maps only to find them empty.

## What they gained

Two clusters of five with 64 groups ran side by side, at load averages of 60 to 300. The figures are thousandths of a core for one node, before and after.
The changes were not timed apart, but they fall on different threads: the heartbeats on the detector, and the ticks on ordering and applying.

| run | detector | ordering | apply | compiler | whole node |
|---|---|---|---|---|---|
| `viewq up`, the new one 10 minutes old and the other 19 | 23 to 10 | 24 to 15 | 5.5 to 2.2 | 0 to 0 | 80 to 47 |
| TLS, 6 minutes old | 32 to 12 | 30 to 17 | 6.5 to 2.9 | 2 to 2 | 95 to 55 |
| TLS, 2 minutes old, beside a full test run; mean of three samples | 40 to 15 | 40 to 23 | 8.2 to 3.4 | 21 to 10 | 144 to 81 |

Only the last has the rarer checks of moves. An idle node takes 0.56 to 0.59 times what it did, but **only one run of three is within 0.05**, and none was on a quiet machine.
It still wakes about 650 times a second, on cold caches and partly in code that runs too seldom to be optimised. The detector's tick and the collector's director have 100 each.
The relay and client threads have 130, mostly to report holders' waits. Slowing those would eat into the margin that keeps a requeue behind a holder's command, so they stay.
