# A storm of dials when all nodes returned

Topic: Commands

**Found by** a model that [restarted all five nodes under 8,000 Java clients](../decisions/restarts-in-turn.md#when-all-nodes-return-at-once).

**Cause.** A starting node listens for seconds before its groups serve, and then has a line of handshakes. A client took that for silence and dialled on, as it did at once when a node said `no_quorum`. Once it was served, its other handshakes and its standby still went ahead of other clients' first.

**Fix.** `DialPace` allows three unanswered handshakes with replicas, or a majority's if that is more. At first seeds counted too, and a second model found that three frozen ones then delayed a new client by 10 s. A client that has been refused by every replica also knows that the nodes are returning.
It then gives each connection five seconds, hangs up its silent handshakes when it is served, and opens no spare connection for 20 s.

Five secure nodes were killed under 6,000 clients and started again. They shared six cores of a machine whose load was over 130, and got about half of those. Each row is one run.

| pause for each connection | connections accepted | from the first of those to the last client's answer |
|---|---|---|
| None, as before | 29,300 | 27 s |
| 2 s for each that is open | 22,600 | 27 s |
| 8 s for each that is open | 13,800 | 19 s |

In the last run the groups served after 6 s, and the nodes' compilers took over twice the time of their handshakes. So most of what is left is a cold start on few cores.
The fix as it stands accepted 11,500 connections and took 14 s, but at a load of 64. The old client then took 26,100 and 33 s at a load of 127, so those times cannot be compared.

**What is left** was traced later, with five secure nodes and 64 groups on six cores, at a machine load of 50 to 58. Each row is one run, and counts from the start of the processes.

| Java clients | nodes listen | groups serve | last client answered |
|---|---|---|---|
| 2 | 8 s | 12 s | 12 s |
| 8,000 | 8 s | 17 s | 24 s |

So half of the wait is five JVMs' start, with or without a fleet. With it the six cores were full from the tenth second on: compilers took 50 of the nodes' 139 CPU-seconds, and the 22,400 handshakes 12.
No pacing of dials could therefore gain more than 2 s. Every client was answered without an error, no member was removed, and each group had one flush, which is what a stampede is promised.

**Cost.** After such an outage, a client whose first node comes back frozen or cut off waits five seconds for the next. A failure in the next 20 to 40 s costs it a handshake.
A device whose address changes during three unanswered handshakes waits until they are closed, after 10 to 14 s.

**Tests.** `ReturningNodesTest`. Its expected failure now passes. It asks that an excess lasts for five looks, since one node can see a new connection before another sees the old one's end. The old client fails it still.

## One dial too many

On starved cores `aClientDialsNoMoreOfThemThanItNeeds` failed in 5 of 16 runs. The longer wait for a standby was suspected first, but with the old wait it failed in 1 of 30. A trace of the dials showed two in one turn: `Route.chooseAny` warmed the sequencer's link up, and then dialled another node on the same permission. A dial that had only just begun did not count either. With both mended, 48 runs on three cores passed. The test is unchanged.
