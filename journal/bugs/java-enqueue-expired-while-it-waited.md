# An enqueue expired while it waited for disk space

Topic: The Java client

Found by a model testing the clients.

**How it showed.** A Java enqueue without a deadline waited on a low disk. The application resolved a later operation of the session, or made a waiting claim in it.
One retry window later the enqueue failed with `OutcomeUnknownException`, though every copy had been refused.

**Cause.** Once a session's record has aged out, the cluster takes all lower numbers for expired. The client reported every `OPERATION_EXPIRED` as unknown.

**First fix.** If all its earlier copies were turned away, a session's operation now fails with a plain `ViewqException`, which means "not applied".
A request to `ViewqClient.call` stays unknown, since an earlier call may have used its ID.

**Second fix.** Such an operation takes its session's next number and goes on, if all of this holds:

- Every copy was refused, the last within two seconds, so that none can have been applied and forgotten.
- Nobody has asked for its ID or run it again. An ID that the application may have saved still expires, as the manual says.
- No operation that was started after it can have been applied.

Holding back the `resolve` and the waiting claim was weighed too. They would hang for as long as the disk is low, and claims are what frees it.
On a real node with a window of 5 s and a disk that was full for 20 s, two pipelined enqueues failed before, and are now added once each and in order.

**Third fix.** A second model started five enqueues a second throughout such an outage, and 61 to 83 of 150 failed. The first enqueue behind the claim had not expired, and the cluster took its expired predecessor for decided.
It so overtook all the older ones, which then could not take new numbers. In a line that has been turned away, an operation now waits for its predecessor's answer if their numbers have a gap. The same run then had no failure.

**Cost.** Renumbered operations are sent one at a time, and each gap takes a round trip until the line is empty.

**Tests.** In `SessionOrderTest`, `anOperationThatWaitsForSpaceOutlastsTheRetryWindowOfAWaitingClaim` and the three after it. Its scripted node used to call every number expired, and now only those below the claim's, as a real one does.
`RunningAgainTest.anOperationThatExpiresWhileItIsTurnedAwayWasNotApplied` now takes the ID first.
`anEnqueueThatWaitsForSpaceIsNotOvertakenWhenItExpires` now makes the waiting claim, without which a real node lets no number expire alone. The test after it has two gaps.
