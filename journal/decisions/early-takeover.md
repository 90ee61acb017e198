# Leaving a sequencer that is late or slow

Topic: Replication and failover

## Problem

A silent sequencer cost devices 356 ms in the median, of which 200 were the [timeout](noticing-failure.md#the-timeout). That cannot be
shortened, since a suspicion also closes relay links and leads to a removal.

A sequencer that was merely slow cost more, for as long as it lasted. With 300 ms more to its peers, or a tenth of its processor, it kept
its groups, and their p99 was 0.2 to 1 s. `LinkWatch` sees only round trips of over half a second, and `Punctuality` only disks.

## Design

The detector gives a second, weaker verdict, the `Pace`. A follower whose sequencer is late or slow goes on serving, but starts the usual
search. So a majority must agree, and the flush and its promises are unchanged. The old sequencer stays a member.

| verdict | rule | why |
|---|---|---|
| Late | Silent on both links for 30 ms, while two other peers spoke | A stall of the whole network, or of this node, silences everybody |
| | Or for twice the longest silence or own pause of the last 5 to 10 s | In a prototype an overload made 174 view changes with a fixed limit, and none with a learned one |
| | Or for longer than one that proved wrong, for 30 s, and four times as long after each further one | Hiccups that are too rare to be learned |
| Slow | Its answers' age, averaged over half a second, is over twice that of *every* other peer, plus 10 ms, for 2 s | Two distant rooms then change nothing. A median would move all roles to the larger room |
| | Each such verdict makes the next wait four times as long | If the load makes any sequencer slow, the role stops going round |
| | It ends after 10 s of keeping up, and four times as long after each relapse | Else the hand-back brings the fault back |

**The measure of slowness.** A round trip does not see a node that runs for 10 ms in each 100: it stamps a heartbeat when it reads it, and
only the newest is echoed. The age of the newest answered heartbeat, sampled at each tick, sees distance, a lack of processor and lost packets alike.

**A slow node is told.** It sees all its peers alike, or is asleep when it would matter. So heartbeats carry the verdict back. Without that it
would take the first turn in the next search, which the others leave out.

**Idle groups stay.** A group without an entry for 2 s keeps the 200 ms. Nobody waits, and a quiet cluster on a busy host changes no view. Later, [a request came to end that](slow-nodes-under-load.md#idle-groups).

**Heartbeats go every 10 ms,** the detector's tick. A heartbeat every 5 ms, with a limit of 25, would save 5 to 10 ms, for twice the wake-ups of every idle node.

Quicker heartbeats had a side effect. Where all disks are slow, followers heard of the sequencer's stall a few milliseconds before they found their own,
and replaced it; `SlowDiskScenariosTest` caught that. The old 30 ms between beats had mostly hidden the race. A stall is now told 30 ms late on purpose.

## Results

Five nodes with TLS and 15 groups, 20,000 devices, 6,000 operations a second (3,000 with the throttle), data on tmpfs, and no optimising compiler.
One run each, on 32 cores shared with other work. The earlier figures are from other runs of the same load. Waits are in ms.

| fault of one node | longest wait before | longest wait now | longest from 5 s on | changes of sequencer |
|---|---|---|---|---|
| Frozen | 265 to 322 | 77 | 41 | One in each of its groups |
| 300 ms further away | 1,500 to 2,300, throughout | 81 | 57 | The same |
| A tenth of its processor | 324 to 743, throughout | 70 | 22 | The same |
| Loses 10% of its packets | 975, and left after about 30 s | 1,105 | 76 | The same |
| None, and all are 40 ms apart | 110 | 328 in the first 5 s, then 140 | | None |

The sudden distance and the throttle begin with a silence, so lateness moves the role, and slowness only keeps it from coming back. In the
simulator a distance that grows by small steps, which only slowness can see, is left within 4 s.

A wrong takeover costs what the frozen node's does, or less, and a hand-back 10 to 20 s later.

## Tests

`PaceScenariosTest` has each rule, and four planted bugs show that it can fail. Two survived the first tests, since the rules mask each other: a wrong doubt's
tolerance hid a limit that learned nothing, and a node that held its own pause against its peers doubted nobody, but learned a limit of seconds. The seeds have two new faults: a node that stutters, and
verdicts that are simply made up, on any nodes and for any time.

The bench's `pauses` demanded no view change under pauses of 100 ms. It now demands that no member is removed, and `steady` allows one takeover in a group.

`StaleRosterScenariosTest.aReplicaThatIsWantedBackDoesNotReviveItsOldRoster` failed with the new timing, and for three of six other seeds without it. The real
group's sequencer still had the progress of a replica that had just left, and enlisted it, which the test took for a view of the old roster. It now waits that out before the partition.

## Not done

- Narrow links, and two slow nodes that hide each other, were left for [a later change](comparing-links.md).
- A slow node still answers `/ready`, so devices that a balancer sends there stay slow.

## At full load, the first failover got worse

The figures above are from small loads. This is the warehouse load, with 40,000 devices, 30,000 operations a second and a million tasks, on an otherwise idle machine with 32 cores:
`viewq bench --scenario silent --backlog 1000000 --payload 40 --rate 30000 --warmup 25s --duration 2s --rest 0s --trials 2`, three clusters of each build, in turn. Every answer was right, and no
healthy member was removed. The host was noisy during the first run of 0.2.0.

| | 0.2.0 | `bb74cc13` |
|---|---|---|
| Longest wait in a cluster's first trial, ms | 996; 400; 343 | **526; 611; 595** |
| In its second | 721; 289; 384 | 229; 266; 173 |
| The largest node's peak memory, MiB | 4,440; 4,457; 4,586 | 2,178; 2,124; 2,142 |

So a later failover is about a third shorter, and the first is about 200 ms longer, in all three runs. Neither is near the 77 ms of a small load. The cause has not been traced, nor whether the wait comes at the
fault or at the node's return. `bb74cc13` also has the clients' new failover and the [smaller heap](heap-follows-live-data.md), so the suspects are: compiled code that the new paths throw away
when they first run; clients with one connection, which now dial after 5 hedge delays instead of 9; and a heap that must grow just then. [A trace](quiet-return.md) then showed that the wait came at the return.
