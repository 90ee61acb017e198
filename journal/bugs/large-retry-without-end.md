# The retries of one large enqueue stopped its group

Topic: Overload and memory

Found by a model testing [the fixes for slow links](../decisions/slow-links.md).

**How it showed.** On links of 20 to 40 Mbit/s, the Python client enqueued 4 MB once. The tasks were added, but the call never ended, and other claims failed for as long as it tried.

**Cause.** The entry took longer than the 4 s after which a node answers 504. Every retry was ordered whole again, and so took as long.

**Fix.** A replica that has the result of a large write answers its retry behind a barrier. One that still has a copy in flight refuses another with `overloaded`.
A second model showed the same of a superseded session, so any ID that has been decided is now answered in that way. A replica that lags cannot tell an expired session from a new one.
So that write waits behind a barrier, with its session's later writes behind it, and is then refused or sent.

**Cost.** A look-up for each large write, and a barrier for one whose session the replica does not know. Copies that reach several replicas before the first is delivered are still ordered, once for each.

**Test.** `RetriesTest.aLargeWriteIsOrderedOnceHoweverOftenItIsRetried`, and the four after it.
