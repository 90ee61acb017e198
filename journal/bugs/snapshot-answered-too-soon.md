# A replica that installed a snapshot gave its writes up too soon

Topic: Slow nodes and links

Found by a model reading the code, after [a like fault](write-applied-after-its-504.md) was fixed.

**How it showed.** In a test, not on real nodes. A write was in flight as its replica installed a snapshot, and got 504 at once. Its copy was ordered afterwards,
and so could take effect behind what the client did next.

**Cause.** The snapshot hides whether a message was delivered, so all that were in flight were given up. Those that the sequencer had yet to order were still alive.

**Fix.** Such a call is answered when its copy has expired, as on a replica that is cut off.

**Cost.** That 504 comes up to 3.9 s later.

**Test.** `RebuildTest.aWriteThatCrossedTheSnapshotDoesNothingAfterItsCallerWasToldToGoOn`. Two tests beside it expected the 504 at once, and now wait for it.
