# The Java client called applied writes refused

Topic: The Java client

Found by a model testing the clients.

## How it showed

A client enqueued tasks and followed events, and its token was revoked. Up to 16 enqueues failed with `AccessException`, and their tasks existed.

## Cause

The client took any `UNAUTHENTICATED` to mean that the node had read nothing behind that request. But a waiting read gets it up to 50 s after it was read. A group's own refusal of a write comes late too, so no feed is needed.

## Fix

Such a refusal rules out only the copy that it answers. The refusal of a connection's token or of a ping still rules out what follows, since a node gives those as it reads them, and then reads no more.
So more writes at a revocation now end as `OutcomeUnknownException`.

The other places were read, and hold. The Python client and the manual's recipe take every 401 of a write for unknown. A group answers `OUTCOME_UNKNOWN` to a revoked token's retry of what it has begun, and so does a relaying node that has lost a copy.

## Tests

`RejectionTest.aLateRefusalSaysNothingOfTheWritesBehindIt` failed both for a refused read and for a refused write.
