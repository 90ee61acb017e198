# Judging links by probes and repairs

Topic: Replication and failover

This replaces [the speed trials](comparing-links.md).

## Problem

A sequencer that could send half of what it did kept devices waiting for 3.6 s, and one that lost 10% of its packets for 1.8 s. A trace showed that the evidence was there after 100 ms.
Probes on the narrow link aged by 0.6 ms each millisecond at all four peers, and under loss TCP repaired 14 to 17 packets in the first 50 ms, against none elsewhere.
But the old judge needed 250 ms of lateness, a second of that, and then a trial with padding. Under loss each link stalled for 200 ms at a time, which is Linux's least timeout, and peers forgave the node one by one.

On machines with stolen CPU, 21 of 29 takeovers had [no fault](the-chain.md).

## Design

| part | rule | why |
|---|---|---|
| Probe | The link's existing call, now at every tick. The lag is the number unanswered, times 10 ms, less the least recent round trip | 0.4.0 echoes it, so no level is needed, and a mixed cluster has no second judge. Counting ticks makes a node's own pause add nothing |
| Lag | Over 60 ms plus twice that of *every* comparable peer, and over twice the longest lag that has lately ended by itself | With the median, a fault of all but one peer blames the rest. The maximum also allows only one suspect at a time |
| Loss | Ticks in which TCP repaired 2% of the packets, with a memory of 250 ms: over 5 plus three times every other peer's | Counting packets would depose a sequencer for one burst that TCP mends in a millisecond |
| Sites | A peer at another site is compared only with third sites | They share this site's uplink, and not that peer's |
| Pause | After a verdict, no other peer gets one for 10 s, and four times as long if the trouble has followed the roles | A network that is narrow for all looks like a narrow sequencer, and only trying another tells them apart |
| Return | After 10 s. A relapse during the hand-back makes it four times as long | Groups already went back one by one over 10 s, so the first that is too many ends the try. No new rule was needed |
| Habit | If 5 of the last 24 periods of 2.5 s each had a stall of over 30 ms, four times the fifth longest is tolerated, up to 1 s. A node's own stalls also stretch its suspicions | Stalls from a lack of CPU have a long tail, so twice the longest of the last 10 s is soon exceeded. One JVM's start makes no habit |
| Timeout | `TCP_RTO_MIN_US` is 20 ms on all peer links | 10 ms is refused by kernels that tick 100 times a second |

`OwnLinks`, `SpeedTrial`, `Congestion`, `Direction`, the padding, the stamps, the count of each peer's bytes and the search's waits of 5 and 10 s are gone.
A node of 0.4.0 gets no stamps from this one, so it never finds that link full, and goes by heartbeats alone.

The probes ride in writes that a busy node makes anyway, and stop while it rests.

## What failed

- **No excuse for large messages.** On a network that is slow for all, one entry then deposed each sequencer in turn, and expired before it was ordered. Lag that arises while a frame of over 16 KiB arrives is now left out.
  The price: a narrow link that carries only such frames is not found by its probes. The trials did find that. [Slices](slices.md) remove most such frames.
- **An excuse that ran out with time.** The small messages behind a large one drain slowly, and were held against the link. The excuse is now an amount, which shrinks with the lag.
- **Taking the limit for silence as the least limit for lag,** so that a tolerated pause would not count. A narrow link delivers in bursts, and each gap raised that limit. That is the likeliest reason why `slow-link` still took 2,361 ms on a quiet machine, but that run had no trace.
  A pause is now told from a lag by whether the peer was heard while it grew.
- **Counting every repair.** Behind a queueing discipline, a healthy link reached 8 lossy ticks with no lag, probably from packets that changed places. A wrong verdict would also hold the right one off for 10 s, so this is the other suspect for those 2,361 ms. Repairs now count only on a link that has lately lagged.
- **Excusing only the lag until a large message has arrived.** What had queued behind it made the lag grow on. A second reader found that, by letting the old scenarios begin after the 5 s in which nobody is judged.
- **Comparing a busy link's lossy ticks with a quiet one's.** At 1% loss on all links, the one busy sequencer had far more, and its group moved three times in 70 s. A witness's share of the last 5 s is now scaled to the suspect's packets.
  A loss that begins everywhere at once can still cost one takeover, since a quiet link has yet to show it.
- **The same least limits at any distance.** With sound links of 80 ms, a sequencer moved one to three times in 100 s. Single links stood still for a round trip every 10 s, which is how often BBR shrinks its window, and with CUBIC none did.
  Heartbeats now go by Reno. Data keeps the machine's choice, which may matter for a snapshot on a lossy link. A peer may also be silent for one round trip more, and lag by three more, which is what a takeover would take.
- **A pause that held against any second verdict.** A successor that had led well for 4 s and then lost packets stayed for 5 and 34 s. One whose trouble begins over 2 s after the first verdict is now blamed too, and the longer pause follows that.
- **Deleting the search's turn of 300 ms.** Verdicts by heartbeats still come up to 100 ms apart, so the wrong successor won in some seeds. It stays for those, and a bad link has the turn of 50 ms.
- **Passing the majority's verdict on in the slow node's heartbeats,** in its place. It came about 56 ms late.
- **Reproducing a lack of CPU with five nodes on three busy cores.** Waits reached a minute, but neither build had a takeover, since the scheduler favours the detector's sleeping thread. Only stalls of the whole process do it.

A node never judges itself, so it missed a step of the patience that grows when slowness follows the role, and a test passed or failed by its seed. Its peers' verdict on it now counts as a step.

## Results

The first version, at full load on a quiet machine, gave 200 ms under loss, 122 with a slow CPU, 2,361 on a narrow link, and 196 and later 1,387 with a slow disk. The judge and the shorter timeout were not timed apart.
The later changes have no valid figure at full load: that machine's host then made its cores wait, and normal waits passed 2 s. On overloaded machines, where the habit raises the limit, `slow-link` took 2,193 and 2,945 ms. A slow disk's late waits hit all groups alike, which suggests the journal of the file system that the nodes share. That is not shown.

With 2% loss on all links, three losses in a row now and then make one follower find the sequencer slow. No majority did in 30 s.

Here a random node was stopped about five times a second, for an exponential time of 40 ms in the mean and 400 at most. Each figure is one run of 100 s, at 1,000 operations a second, side by side on a busy machine.

| | 0.4.0 | now |
|---|---|---|
| Takeovers, counted by group | 13 | 0 |
| Longest wait, ms | 441 | 272 |

The simulator's `nodesThatAllStallByTurnsAreSoonLeftAlone` fails without the habit alone. With nodes 40 ms apart, 100 s at 4,000 a second had no takeover.

On a quiet machine, in one trial each with 200,000 tasks, the final judge gave 1,066 ms for `slow-link` in the first 5 s and 52 after. `slow-disk` gave 271 and 327. Both miss the target of 250, and neither was traced.

## Echoes that travel with the next probe

On 27 machines with eight neighbours each, a lightly loaded pair of nodes sent each other 100 heartbeats, 100 probes, 100 echoes and up to 100 bare acknowledgements a second.
That was about half of a loaded server's packets, and packets cost those machines more than the node itself did.

So an echo now waits for the next frame or probe, a tick at most, and a reading leaves one unanswered probe out. A lag so reads up to 10 ms lower than before.
Probing every second tick would save as much, but would halve the samples of loss too.

Five local nodes at 100 operations a second sent 6,900 TCP segments a second, against 9,200 before and 5,000 with 0.4.0, once each. Their CPU did not differ measurably on a busy machine.
The simulator still works its echoes out as if they were sent at once.

## Tests

`PathScenariosTest` has each rule, with a stream of small writes. The simulator works the echoes out from its links' queues and sends no probes, which would double its events. It now also models TCP's repairs.

Four scenarios had a sequencer replaced for a slow uplink that carried only large entries. Three are now in that class with small writes, and have a limit of 0.2 s where they had 6. The other asked that a link which carries much be compared with idle ones, which only a trial can do.
Two demanded that a mended-looking link stay out for minutes, and now demand ever rarer tries. The hiccups that must change nothing are shorter than the new limit, where they were 180 ms.

## The slow link and the slow disk, traced

Each is one trial at full load on a quiet machine, with times from the fault.

| `slow-link` | verdicts, ms | new views | longest wait |
|---|---|---|---|
| Before | 127 to 146 | 212 to 263 | 596 |
| With the turn mended | 114 to 144 | 158 to 179 | 298 |

The judge was on time, and the search was not. A replica leaves a turn of 50 ms to each preferred one that might be a candidate. A late sequencer was left out of those, but a slow one only once its report had come, and that was in the narrow link's queue.
In the second run the host kept the cores waiting for 110 s in all. Its slowest calls had been hedged within 160 ms, and then waited at healthy nodes, in 57 of the 64 groups. That suggests a lack of cores: the shaper puts all of loopback through one queue.

`slow-disk` gave 98 ms in the first 5 s, and the groups were handed over at 5.5 s. Exactly two operations were slow after that, 436 and 355 ms, both in the busiest group. Neither was a late call, so they were wake-ups of idle devices.
By the code, their claims were still parked at the slow node, whose feed stops once a window of entries is unsynced. That was not confirmed. Telling clients to doubt every node that is behind would hedge all long polls during each bulk load, so it was left.

**What stops 250 ms.** A link that carries half of its load lags by the least limit of 60 ms only after 120 ms, and the flush then takes 40 more. What is left must serve the calls that queued. A lower limit would come sooner, but [bursts of lag](starved-nodes.md#a-node-says-that-it-is-starved) already caused most takeovers on real machines.
For the slow disk, the former sequencer could pass its parked claims on, as a replica that is moving away does. That was not built, since the cause is unconfirmed.

## Seconds behind a slow disk

Two later trials of `slow-disk` on the quiet machine gave 86 ms, with no change of sequencer, and 3,170 ms, with two. In the second, an operation that was due after 5 s still waited 2,128 ms.
If that one was due at 5 s, it ended at 7.1 s, just after the limit on the disk was lifted. That suggests one stall, from about 4 s on. The run was not traced, and a traced one on a busy machine never got as far as the fault.

The simulator shows two ways to such a stall, with syncs of 900 ms and a window of 4 KiB in place of 1 MiB (`SlowDiskUnderLoadScenariosTest`). Each ends only when the disk catches up, or the role moves.

| what waits | with half a window of writes | with two windows |
|---|---|---|
| Writes, since a sequencer orders only a window beyond its own disk, and hands over after 5 s | 42 ms for all | 1,852 and 3,417 ms for all; 165 after the handover |
| A claim parked at the slow node, since a follower is sent only a window beyond its disk | 23 ms | 2,575 ms |

A disk that stands still for a second counts as stuck, and its groups fail over. But the store's writes count as progress, so a sync that waits behind them may take any time. Whether one did could explain why trials differ so much, which is a guess.
The judge of paths has no part in either way, and 0.4.0 has the same windows, the same 5 s and the same rule for progress.

| option | verdict |
|---|---|
| Hand over as soon as the sequencer's disk is late and half of its window is unsynced | The first row's 1,852 ms became 288. Not kept: it leaves the second row, and one hiccup in a bulk load would move a group, which was not measured on real disks |
| Have clients doubt a node whose feed is held up by its disk | Not built. The second row needs this, or the passing on of parked claims |

## What only a trial can tell

Three cases stay worse than with the speed trials: a narrow link that carries only large writes, a network that is narrow for all, and a narrow link that looks well while it is idle.
Each needs the capacity of a link that carries little just then. Probes show only that a link is full, so the choice is between padding and trying another sequencer. Blaming lag behind large writes would mend the first case, and make the second happen at every import on thin links.

## A tester's attempts

A model that wrote none of the judge tried to make it flap, or blame a healthy node. It ran three to six real nodes behind a relay that delays, drops or narrows each link, with an MTU of 1,500 and up to 480 writes a second to one group.
The machine was busy, so this counts the sequencer's moves and gives no waits. Each figure is one run. Three attempts succeeded, and their mends are under [What failed](#what-failed).

| attempt | before | without the trigger | mended |
|---|---|---|---|
| The same loss on all links of three nodes, for 70 s | 3 moves at 1%; 3 and 6 at 2% | 0 | 0 at 1% and 2%; 2 and 0 at 4% |
| Sound links of 80 ms under BBR, for 100 s | 1, 2 and 3 moves | 0 and 0 under CUBIC | 0 and 0 |
| 15% loss at a sequencer, 4 s after its predecessor's fault had healed | Replaced after 5.4 and 33.6 s | 0.3 s | 0.4 and 0.3 s |

Release 0.4.0 made no move in the first two. These were tried before the mends:

| attempt | result |
|---|---|
| 150 ms towards one follower; a delay and loss on one link; 10% loss at two followers; a step of all links to 50 ms | No move |
| 100 ms, or 10% loss, out of both the sequencer and a follower | One move, to a sound node, after 0.1 and 1.2 s |
| A sequencer that runs for 20 ms in every 100 | One move after 0.2 s, and back once it was well |
| A delay of 120 ms for 1 s in every 6 | One move in 60 s. With two of five nodes on 0.4.0, three |
| 10% loss out of the sequencer, with two of five nodes on 0.4.0 | No move in 8 s |
| A delayed or silent sequencer, while the link to another site loses 3% | Replaced within 0.2 s, as with a sound link |
| All uplinks too narrow | Five moves in 70 s, also after the mends. It is a known issue |

A node whose own link is bad often logs one healthy peer as slow. No group moved for that, since it takes a majority.
