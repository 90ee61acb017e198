# A node that keeps stalling

Topic: Replication and failover

## Problem

On real machines, one node whose host took a third to a half of its CPU caused about 60 view changes a minute. A stall cost it its 13 groups, they went back 10 to 20 s later, and the next longer stall cost it them again.

The simulator shows it. One node of five stalls for two fifths of the time, and the stalls' lengths are log-normal. Three rules each did what they were made for:

- A late node is good again as soon as it speaks, so nothing kept the groups away.
- The limit rises to the silence that was wrongly doubted, but a long tail always has a longer one.
- The average delay of such a node is only about 20 ms, so it was not slow.

Its stalls also raised the limit for *all* peers, for up to 32 minutes, so a real failure of another node was noticed late.

## Design

A peer that has been late, or suspected for silence, is on probation for 20 s. Another stall of over 30 ms in that time makes it slow, and each further one keeps it so, if most nodes have had none half as long (`StallJudge`).
It has lost its roles by then, so this verdict causes no takeover of its own. If stalls begin again within a minute of a recovery, the next recovery takes four times as long.
A slow peer teaches no limit, and what its first stalls taught is forgotten.

Takeovers of one group in five simulated minutes, with one seed. A spell is 10 s of stalls in every 40 s.

| nodes that stall | median stall, ms; sigma | before | after |
|---|---|---|---|
| 1 | 3; 1 | 1, and the group went back | 1 |
| 1 | 5; 1 | 3 | 1 |
| 1 | 10; 1 | 7 | 1 |
| 1, in spells | 10; 1 | 2 | 3 |
| 1, in spells | 5; 1.5 | 7 | 2 |
| 1, in spells | 30; 1.2 | 4 | 2 |
| 2 | 10; 1 | 3 | 2 |
| 2, in spells | 20; 1.2 | 16 | 4 |
| All 5 | 5; 1 | 0 | 0 |
| All 5 | 10; 1.2 | 1 | 1 |
| All 5, in spells | 10; 1.2 | 2 | 3 |

`viewq bench --scenario stolen-cpu` does the same to a real node. In 105 s at 1,000 operations a second, side by side on that busy machine, a group changed its sequencer up to 6 times before and 2 after, which is once away and once back.

## Not chosen

- **A verdict from the habit alone,** such as three stalls in a minute while no other peer has two. Where all nodes stall about once a minute, chance gives one of them that every ten minutes, and it would be a new takeover.
- **Four stalls that stand out within 20 s,** without a first takeover. It was built, for a node whose stalls grow so slowly that the limit keeps ahead of them. But where the nodes have their spells in turn, takeovers rose from 3 to 5.
  So such a node keeps its roles, and its devices wait out its stalls. On a machine that stalled all nodes for about 100 ms, `stolen-cpu` showed that: the node was first left after a minute, with waits of up to 345 ms.
- **Learning limits in a cluster's first 5 s.** Restarts of all nodes had 14 to 30 needless views, and I guessed at judges with no history. But in a run with that change, they were handovers by sequencers that lagged in applying, and their returns. It was left out.
- **Counting a waking node's stutter.** A node that was frozen once stalls while it catches up. For its first 5 s, only a further suspicion counts.

The first long stall still costs a takeover. Until it ends it looks like a failure, which must be noticed in 60 ms.

## A node says that it is starved

On [500 machines](../measurements/a-thousand-machines.md), views changed 48 times in 150 s with no fault. The logs give the rule each time: 36 for a lagging or lossy link, 6 for the average delay and 6 for silence.
So the rules above, which are about stalls of the whole process, had done their part. A host stops one virtual core at a time. The node then goes on speaking, while its ordering thread, or the tunnel that carries its packets, falls behind.

| around those verdicts | |
|---|---|
| Stolen from the blamed machine | Mostly 40 to 70% of its four cores, and at times from none within a second |
| A sleeping thread's longest delay in a second | 5 to 80 ms. Over all servers p99 was 26 and the longest 144 |
| A round trip to it, sampled twice a second | Mostly under 50 ms, with single ones of 100 to 200 |
| From a real freeze to the new view | 161 to 432 ms |

The bursts ended sooner than a takeover did, and a fifth of the possible successors were in such a spell themselves. So these takeovers did not pay.

| option | verdict |
|---|---|
| Higher limits for all | A narrow link's lag grows by 0.6 ms each millisecond, so 300 ms would find it after half a second |
| Learn from each peer's smaller lags | The first second of a spell has taught nothing, and a node at full load has such lags too |
| The node's own late ticks | Many starved servers had only 3 to 10 ms, like a tenth of the others |
| **The kernel's count of stolen time** | It names the cause, is there within 250 ms, and is zero on a real machine |

`StolenTime` reads `/proc/stat` four times a second. If the host took a quarter of what the machine wanted, heartbeats say for 10 s that the node is starved, in a bit that 0.4.0 ignores.
Peers then allow it a lag of 300 ms and not 60, three times the repairs, an average delay of 60 ms more and not 10, and a silence of 100 ms and not 30 (`Leeway`).

**The cost:** a starved sequencer that really goes silent is replaced up to 70 ms later, and one that is only somewhat slower keeps its roles. A quota of a container is not stolen time, and is left to the rules above.
The limits come from that one run's logs. One machine cannot make its host steal, so only `PathScenariosTest` shows the gain there: a burst that deposes a sequencer leaves a starved one in place.
