# A holder that asked by `resolve` lost its task

Topic: Commands

Found by a model testing the clients, on real nodes.

**How it showed.** A Python Worker with `timeout_s` finished a task while the disk was full. The task was requeued, and done a second time.

**Cause.** Its `complete` timed out, so it sent only `resolve` from then on. That was refused too, but did not count as a holder's command, so the hold on requeues ended after 10 s.

**Fix.** A `resolve` that waits or is refused counts like a `complete`, on both ports. The node cannot tell which command it asks about, since that may have gone to another node.

**Cost.** A producer's refused `resolve` also holds its group's requeues back for 10 s.

**Test.** `WaitingHoldersTest.aRefusedResolveCountsLikeTheCommandThatItAsksAbout`.
