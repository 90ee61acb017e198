# A load that is faster than the links holds up other requests

Topic: Slow nodes and links

Found by a model testing [the fixes for slow links](../decisions/slow-links.md). It stays open.

**How it showed.** Five nodes could each send 20 Mbit/s. An import of 40 MB ended after 94 s with all its tasks, but with seven failovers, and 817 MB passed between the nodes where 160 MB were needed.
Of a robot's 79 claims, 14 failed. The machine's load average was over 150.

Openings of sessions seemed to starve behind batches, which is the same fault. Beside 8 loaders with batches of 1 MB at 100 Mbit/s, and 16 without a limit, all 193 openings were answered, in 2.2 s at worst.
At 20 Mbit/s, 7 of 11 openings failed, and so did 5 of 13 claims.

**Cause.** A node has about 4,000 turns of batches in flight, whatever its links carry. At that speed they take longer than a request may, and all that is ordered after them waits too.
A sequencer's heartbeats queue behind its own data, so its peers find it slower than the others and replace it. Its successor then fares alike.

**What was tried.** A batch that has got 504 gives its room to the next, although it is still on the link. Keeping the room until its copy had expired gained nothing: 101 s, ten failovers and 859 MB, in one run.
The room would have to follow the links' speed, over all the nodes that send to a sequencer, and batches would have to shrink with it.

**A fix that was undone** did the first part, for each node by itself. A node's first batch went alone, and from then on it had no more in flight than had been delivered in a second.
The same import ran again on five nodes of 20 Mbit/s, at machine loads from 20 to 110. A cell lists each run.

| zones | build | claims that failed | MB between the nodes | import, s |
|---|---|---|---|---|
| 1 | Before | 27 of 92; 29 of 93 | 489; 511 | 130; 130 |
| 1 | After | 12 of 108; 18 of 107 | 436; 476 | 123; 132 |
| 16 | Before | 4 of 37 | 361 | 45 |
| 16 | After | 5 of 60 | 260 | 44 |

The failovers stayed, five to seven with one zone. Excusing the heartbeats of a node with full links was not tried, since that would also excuse a distant or lossy one under load. And one batch can still be too long for the links.

**Why it was undone.** A slow disk looked like a full link, so that even tiny batches went one at a time. A model testing the fix added 1.1 s to each sync, and 13 of 100 requests succeeded, where all 136 had before.
Another attempt would have to tell a link's rate from its delay.

**Test.** `SlowLinkScenariosTest.aLoadThatIsFasterThanTheLinksLeavesRoomForAClaim` is expected to fail.
`OverloadTest.aClaimPassesBatchesWithoutWaitingForOneToLand` sends one batch first, and keeps its assertions.
