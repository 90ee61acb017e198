# After an outage of network and disks, every replica waited 10 s for the others

Topic: Slow nodes and links

Found by a model testing [the longer wait of a lagging replica](long-links-taken-for-slow.md), before any release had it.

**How it showed.** The nodes lost each other for 4 s while their syncs stalled. Once both were back, the group stood still for 10 s more.

**Cause.** A replica with a slow disk counted as lagging. Each node remembered only its own stall, and so took all the others to be ahead.

**Fix.** The longer wait goes only by what each has delivered, on which their reports agree.

**Test.** `LongLinkScenariosTest.noneWaitsForTheOthersBecauseEachKnowsOnlyOfItsOwnSlowDisk`.
