# Slow nodes, idle groups and backlogs under load

Topic: Replication and failover

This follows [the first small runs](failover-scenarios.md#first-runs) of the scenarios for untidy failures.

## Links that were blamed for a lack of processor time

`slow-cpu` with 6,000 devices, on a host whose load rose to 138, had a wait of 38 s, and its groups were not back after two minutes. The logs showed that all five nodes had declared their own links slow, four of them with no fault at all.

| cause | change |
|---|---|
| The ordering thread sends and reads the links' stamps, and the detector's thread the heartbeats. The first is busy and the second mostly sleeps, so on a full machine only data is late, exactly as on a full link | A node does not judge its links while its ordering thread has gaps of over 80 ms |
| A slow node's trial needed a partner that was not slow. With none left, no node ever recovered | It then tries its links against slow ones |

Sending the stamps from the detector's thread would need a lock on every link. Judging only nodes whose heartbeats are quick would have missed these four, whose heartbeats were.
The price is that a node whose ordering thread alone starves now keeps its groups until that thread counts as stuck. `OwnLinksTest` covers the second cause. The first has no test, since the simulator cannot slow one thread,
and the run was not repeated at that load, so neither change has a figure of its own. How much of the 38 s was the host's is not known.

## The successor that was last to find out

Each replica finds a sequencer slow after about 2 s, and their verdicts were up to 100 ms apart. The preferred successor's turn was 50 ms. So another often took over, and had to hand over again: three changes of sequencer where two are allowed.

| option | verdict |
|---|---|
| Replicas adopt the slow node's own verdict | It comes over the slow link. Not built. |
| A replica joins in when a majority has asked | It would act on questions up to 600 ms old, also after a mere pause. Not built. |
| **A turn of 300 ms while the sequencer is only slow** | Chosen. The group is still served, and the first in line waits no longer than before. |

## Idle groups

Python's [parked claims](long-polls-owe-an-answer.md) took 245 ms in the median and 411 at worst when an idle group's sequencer fell silent. The client was not the cause: the enqueue itself took 221.
An idle group kept its sequencer for 200 ms because "nobody waits", which is false from the first request on. Now a request ends the idleness at its replica, and that replica's probe ends it at the others.
A group that nobody asks still changes no view. In the simulator such a write takes under 60 ms.
In ten trials of `acceptance/parked.py --idle`, at a load of about 110, the enqueue now took 75 ms in the median and 178 at worst, the claims 152 and 378, and the readers 97 and 216. That build has other changes to failover too.

## A backlog that is really in flight

`flush-backlog` froze the sequencer and then sent the backlog, but the group now replaces a frozen sequencer before that is sent. It now sends 70,000 enqueues to a working group, and kills the sequencer once
all are written and 53,000 still lack an answer. The count is taken after the signal. Most of them wait at the survivors and are not yet multicast, since the [window](overload.md) allows no more.

## Runs

One trial each, with 50,000 tasks, at high priority on a host that other work kept at a load of 40 to 180. The first three had 8,000 devices and as many operations a second. None is the measurement that a target asks for.

| scenario | first 5 s, ms | from then, ms | p99, times normal | changes of sequencer |
|---|---|---|---|---|
| `slow-cpu`, before the changes to the links' judge | 571 | 23 | 1.5 | 2 |
| `slow-link` | 1,960 | 209 | 1.4 | 2 |
| `lossy` | 1,788 | 208 | 1.1 | 2 |
| `slow-disk`, with 2,000 devices at normal priority | 18 | 23 | 0.8 | 2 |

So the p99 of 13 times normal that `slow-disk` once gave did not come again, and is still not traced. The scenario compares two periods, and a busy host can differ that much between them.

`flush-backlog`, beside 4,000 operations a second, had 52,876 in flight. The last was answered 456 ms after the kill, in order and with one flush. The flush took 19 ms, so the rest is the rate of one group, about 120,000 a second.

`acceptance/gaps.py`, with gaps of 1, 8 and 60 s, gave at most 362 ms for Java in all nine cases, and 156 for Python in five. The run was cut off before Python's minute with its interface down, and its changes of address.

### At full size

These had 40,000 devices, 30,000 operations a second and a million tasks, on a quiet machine whose 32 cores the nodes shared with the bench. Each is one run.

| scenario | result |
|---|---|
| `slow-cpu` | Met: 29 ms after the first 5 s, p99 1.4 times normal, and 52 ms at the return |
| `stampede-one-node` | All were answered in 1,606 ms, with no takeover. **The others' p99 was 115 ms**, against 100 |
| `overload` | No view change. **71.5% of the capacity was served**, against 80, and refusals took 1.9 s at p99 |

Neither miss is traced. In the stampede, eight handshake threads and the herd's own may take the cores that the takeover needs, which `-Dviewq.handshakeThreads=4` would show.
In the overload, the generator does three times the work that it did while the capacity was measured, on the nodes' cores. Pinning it to others would tell that from the cost of refusing.

## Tests that failed on a busy host

| test | cause | change |
|---|---|---|
| Commands called a healthy cluster unreachable | Their 3 s included loading classes and TLS | After no answer, a command measures its share of a processor for 50 ms, and tries again until it has had half a deadline's worth (`OwnDelay`). Stopped for up to 800 ms after each 20, it now succeeds. Counting late ticks of a sleeping thread would not do, as the kernel favours sleepers |
| `SmallDiskTest` ran over five minutes | A full node gives up 1, 2, 4 ... replicas, 10 s apart. It often took entries again for under a second, and then began at 1 | The doubling outlasts a break of up to 10 s. The case with 64 groups took 200 and 164 s before, and 76 and 77 after |
| `LateAnswerTest.aCheckSharesItsLinkWithNoAnswerThatItHasOutdated` | Not found | None. It passed with standbys that never answer, and with the script up to 2.8 s late. A hedge delay over 500 ms was the guess, but the test's two earlier answers can raise it only to 400 |

## Fewer threads for handshakes

With eight, `stampede-one-node` answered its 8,000 devices in 1,606 ms, and the other devices' p99 was 115 ms. With four it took 1,655 ms, and their p99 was 53. Each is one run on a quiet machine,
with a million tasks. So handshakes were not what the stampede waited for, and four is the limit now. Four survivors with eight each had been able to take all 32 cores.
