# A line end behind a waiting claim held up all requeues

Topic: Leases, sessions and time

Found by a model testing the core, on real nodes.

**How it showed.** An HTTP client ended the body of a waiting claim with a line end. A task of another group was requeued 48 s late, on an idle cluster.

**Cause.** Any unread byte behind a request that is being served counts as a holder's command. Line ends were skipped only as the next request began.

**Fix.** They are also skipped as a request ends. That is part of the cure: a pipelined read, or a line end that arrives later, still counts.

**Tests.** `WaitingHoldersTest.aLineEndBehindAWaitingClaimIsNoHoldersCommand`, and the expected failure after it.
