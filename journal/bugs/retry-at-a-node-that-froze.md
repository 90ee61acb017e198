# A refused holder lost its task if its retry went to a node that froze

Topic: Commands

Found by a model that tried to break the fixes for waiting holders, on real nodes. Release 0.3.0 has it too.

**How it showed.** A timely `complete` was refused. Its retry went to another node 4 s later, just as that froze, and the robot turned to a third after 10 s. By then a second robot had the task and its lock.

**Cause.** A refusal [holds requeues](../decisions/holders-that-wait.md) for 10 s. A silence holds only the leases that end after it began, and this one had ended before.

**Fix.** Every node notes when heartbeats last told of a refusal, since any replica may be the next sequencer. A wait or a silence that began by then keeps that group's requeues stopped until it ends.
Holding for 20 s after every refusal would have been simpler, but would delay requeues where no node has failed.

**Cost.** After a refusal and a failure together, a group's requeues stop for up to 15 s longer. No format changes. The sequencer needs the fix.

**Test.** `HolderWaitsTest.andForAsLongAsANodeThatMayHaveGotTheRetryCountsAsSilent`.
