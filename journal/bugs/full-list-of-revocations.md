# The list of revocations stays full after the signing key is replaced

Topic: Tokens and certificates

Found by a model testing the operator's tools. It was [closed later](../decisions/revocations-in-every-group.md#room-under-a-new-key).

**How it showed.** At 20,000 revocations, `revoke` advised replacing the key. That voids all tokens, but no new one could be revoked afterwards.

**Cause.** The map holds ids alone, and nothing in it says which key signed them.

**Why it is open.** Dropping the oldest ids would let stolen tokens work again. Emptying the list at an operator's word would not last: every
node puts back the revocations that it knows and the map lacks, which is what keeps them through a recovery. It would also be unsafe while any node
has the old key. A fix needs the key's identity in the map and in each saved copy, and every node's word on which key it has. That is a new format
and protocol, and was not built. The error now says that the limit is for good.

**Test.** `ChangingClusterTest.aNewSigningKeyMakesRoomForRevocations`, which is expected to fail.
