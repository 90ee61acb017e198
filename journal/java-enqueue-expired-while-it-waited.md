# An enqueue expired while it waited for disk space

Found by a model testing the clients.

**How it showed.** A Java enqueue without a deadline waited on a low disk. The application resolved a later operation of the session, or made a waiting claim in it.
One retry window later the enqueue failed with `OutcomeUnknownException`, though every copy had been refused.

**Cause.** Once a session's record has aged out, the cluster takes all lower numbers for expired. The client reported every `OPERATION_EXPIRED` as unknown.

**Fix, in part.** If all its earlier copies were turned away, a session's operation now fails with a plain `ViewqException`, which means "not applied".
A request to `ViewqClient.call` stays unknown, since an earlier call may have used its ID.

**Still open.** The enqueue expires. Holding the `resolve` and the waiting claim back was weighed: they would then hang for as long as the disk is low, and claims are what frees it.
Sending the enqueue again under a new number would void an ID that the application may have saved.

**Cost.** None.

**Tests.** `RunningAgainTest.anOperationThatExpiresWhileItIsTurnedAwayWasNotApplied` and `butAnIdThatItsCallerChoseMayHaveBeenUsedBefore`.
`SessionOrderTest.anOperationThatWaitsForSpaceOutlastsTheRetryWindowOfAWaitingClaim` is expected to fail.
