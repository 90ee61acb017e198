# A Worker's renewals waited behind its completion's claim

Topic: Workers

Found by a model testing the clients.

**How it showed.** With 600,000 recalled tasks ahead in a queue, a completion with `next` took 7.9 s. The plain completion that should pass it waited too, and another task's lease of 5 s lapsed.

**Cause.** A node [keeps a session's writes behind a deferred one](deferral-reorders-a-session.md), even if the client has asked for no order.

**Fix.** A `complete`, `requeue` or `extend` without `after` passes. Letting every such write pass would have brought back the reordering of pipelined enqueues. The node that takes a request decides this, so no entry changes its meaning.

**Test.** `DeferralTest.aHoldersWriteThatAsksForNoOrderPassesADeferredClaim`.
