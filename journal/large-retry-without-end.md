# The retries of one large enqueue stopped its group

Found by a model testing [the fixes for slow links](slow-links.md).

**How it showed.** On links of 20 to 40 Mbit/s, the Python client enqueued 4 MB once. The tasks were added, but the call never ended, and other claims failed for as long as it tried.

**Cause.** The entry took longer than the 4 s after which a node answers 504. Every retry was ordered whole again, and so took as long.

**Fix.** A replica that has the result of a large write answers its retry behind a barrier. One that still has a copy in flight refuses another with `overloaded`.
A second model showed the same of a superseded session, so any ID that has been decided is now answered in that way. An expired session's is not: a replica that lags sees the same of a new one.
A read behind a barrier could tell them apart, and was not built.

**Cost.** A look-up for each large write. Copies that reach several replicas before the first is delivered are still ordered, once for each.

**Test.** `RetriesTest.aLargeWriteIsOrderedOnceHoweverOftenItIsRetried`, and the two after it. `aLargeWriteOfAnExpiredSessionIsNotOrdered` is expected to fail.
