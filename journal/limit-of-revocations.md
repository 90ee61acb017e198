# After 100,000 revocations no more can be made

Known from the manual. Its test had been deleted when [the limit was raised](revocations-in-every-group.md#room-under-a-new-key). It is still open.

**How it shows.** `revoke` refuses, and advises a new signing key. That voids all tokens, but none of the new ones can be revoked either.

**Cause.** An id does not say which key signed its token, so none can be dropped safely, and each version of the map carries them all.

**Tried: no limit.** Three nodes in one process, with 16 groups, on a busy machine. Each figure is from one run.

| revoked | the packed map | one more `revoke` |
|---|---|---|
| 100,000 | 0.9 MB | 2.2 s |
| 250,000 | 2.3 MB | 5.6 s |
| 550,000 | 4.9 MB | 11.2 s |
| 600,000 | Over the largest log entry | The directory's node halted |

So a higher limit only moves the end, and slows every change on the way there.

**Considered.** Dropping the ids of the key before last would bound the list. But a token that was revoked two keys ahead, or a host with that old key, would then break "revoked means refused", which is worse than a clear refusal.
An exact rule needs ids that name their key, and a way to retire a key in the map and in every group's log. That is a new token format.

**Fixed on the way.** After a recovery, groups give revocations back as digests and nodes as ids, and both counted towards the limit. With over 50,000, the second of them was refused, with any revocation that only it had. Each token now counts once.

**Tests.** `RevokedTokensTest.aNewSigningKeyMakesRoomForRevocations` is expected to fail. `EditorTest.aRevocationThatComesBackInBothFormsTakesRoomOnce` shows the fix.
