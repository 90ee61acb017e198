# The bench's reader of events hung within a page

Topic: Commands

**Found** by a model that looked for the cause of a feed that [fell 128 s behind](../decisions/the-chain.md#on-176-real-machines), where no cut had lasted over 40 s.

**The nodes showed no fault.** `acceptance/chain.py` ran the same cuts on nine nodes. The harmed site's feed lagged by 40.9 s, the others by 2.1 s at most, and all 774,140 events came once.

**Cause.** The timeout of the JDK's HTTP client ends with the headers. So the bench's reader waited without limit for a node that was cut off in the middle of a page, and never turned to another.
That fits the figure: the site came back 120 s after its first server was cut off. The run itself kept nothing that could prove it.

**Fix.** `EventReader` uses `WholeAnswer`, which also bounds each silence within a body. The bench's `Inspector` and the fault runs' `Watcher` and `Wire` had the same mistake.

**Cost.** None to the service. Those tools copy each answer once more.

**Test.** `WholeAnswerTest.aReaderOfEventsTurnsToTheNextNode` hangs without the fix.
