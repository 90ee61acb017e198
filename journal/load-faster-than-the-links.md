# A load that is faster than the links holds up other requests

Found by a model testing [the fixes for slow links](slow-links.md). It stays open.

**How it showed.** Five nodes could each send 20 Mbit/s. An import of 40 MB ended after 94 s with all its tasks, but with seven failovers, and 817 MB passed between the nodes where 160 MB were needed.
Of a robot's 79 claims, 14 failed. The machine's load average was over 150.

Openings of sessions seemed to starve behind batches, which is the same fault. Beside 8 loaders with batches of 1 MB at 100 Mbit/s, and 16 without a limit, all 193 openings were answered, in 2.2 s at worst.
At 20 Mbit/s, 7 of 11 openings failed, and so did 5 of 13 claims.

**Cause.** A node has about 4,000 turns of batches in flight, whatever its links carry. At that speed they take longer than a request may, and all that is ordered after them waits too.
Why sequencers then resign was not traced.

**What was tried.** A batch that has got 504 gives its room to the next, although it is still on the link. Keeping the room until its copy had expired gained nothing: 101 s, ten failovers and 859 MB, in one run.
The room would have to follow the links' speed, over all the nodes that send to a sequencer, and batches would have to shrink with it. That was not built.

**Test.** `SlowLinkScenariosTest.aLoadThatIsFasterThanTheLinksLeavesRoomForAClaim` is expected to fail.
