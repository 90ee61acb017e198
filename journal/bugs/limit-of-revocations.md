# After 100,000 revocations no more can be made

Topic: Tokens and certificates

Known from the manual. Its test had been deleted when [the limit was raised](../decisions/revocations-in-every-group.md#room-under-a-new-key).

**How it showed.** `revoke` refused, and advised a new signing key. That voided all tokens, but none of the new ones could be revoked either.

**Cause.** An id does not say which key signed its token, so none could be dropped safely, and each version of the map carries them all.

**Tried: no limit.** Three nodes in one process, with 16 groups, on a busy machine. Each figure is from one run.

| revoked | the packed map | one more `revoke` |
|---|---|---|
| 100,000 | 0.9 MB | 2.2 s |
| 250,000 | 2.3 MB | 5.6 s |
| 550,000 | 4.9 MB | 11.2 s |
| 600,000 | Over the largest log entry | The directory's node halted |

So a higher limit only moves the end, and slows every change on the way there.

**Considered.** Dropping the ids of the key before last would bound the list. But a token that was revoked two keys ahead, or a host with that old key, would then break "revoked means refused", which is worse than a clear refusal.

**Fix.** No revocation is dropped on a guess. It is replaced by a wider one.

- `issued.tsv` now records each token's *scope*: its key's fingerprint, and its expiry. `revoke` sends that with the id. Tokens are unchanged.
- When the list is full, `revoke` adds *blanket* revocations: of each earlier key on the record, and of all tokens that have expired. The map and the groups then drop what those cover.
- Nodes refuse whatever a blanket revocation covers, so neither a host with the old key nor a slow clock lets a token back. That ends waiting claims too, which a model testing the fix found missing. A node refuses to make one for its own key, or ahead of its own clock.

Lists are still merged by union, so after a recovery groups and nodes give revocations back in any order, and none that was dropped returns. A false scope reinstates nothing, since it makes an entry of its own.

**Cost.** It needs level 2. Revocations without a scope can never go, so they keep a limit of their own, and a map can hold twice as many in all. A node's groups now share one copy on the heap.
The first 10,000 get no scope, so that the map of an ordinary cluster lists plain ids as before. A key that has made room can never be used again.
At first, [groups could not apply a blanket revocation](voided-key-at-a-host-that-missed-it.md).
With 100,000 revoked tokens that are all still valid, the key must be replaced first, which now helps.

**Fixed on the way.** After a recovery, groups give revocations back as digests and nodes as ids, and both counted towards the limit. With over 50,000, the second of them was refused, with any revocation that only it had. Each token now counts once.
A model reading that change saw that the map then never took the second form, which a node of 0.3.0 proposes until it does. So at level 1 the map lists both.

**Tests.** `RevokedTokensTest.aNewSigningKeyMakesRoomForRevocations` had been expected to fail. Two more tests there fill the list under a key and with expired tokens, and `RevocationsTest` has a group's side. `EditorTest.aRevocationThatComesBackInBothFormsTakesRoomOnce` shows the counting.
