# A restore revived revoked tokens, if the signing key was kept

Topic: Tokens and certificates

Found by a model that ran the admitted bugs on real processes.

**How it showed.** An operator gave the new cluster the old `token.key`, to spare the fleet new tokens. A token that had been revoked before the backup claimed a task.

**Cause.** The restore deleted each group's revocations, on the unchecked guess that the key was new.

**Fix.** A backup records the key's fingerprint, and `restore` refuses a node that has that key. Refusing alone would only have moved the fault, since the key can be copied in a minute later. So the restored groups also revoke the whole key.
A backup without a fingerprint keeps its revocations instead. That is all that it can know: with its old key, a token that was revoked after the backup works again.

**Cost.** A restore writes other rows than before, so its seed has a new id. Restore all nodes of a group with one release.

**Test.** `RestoredTokenKeyTest`.
