# A restore revived revoked tokens, if the signing key was kept

Topic: Tokens and certificates

Found by a model that ran the admitted bugs on real processes.

**How it showed.** An operator gave the new cluster the old `token.key`, to spare the fleet new tokens. A token that had been revoked before the backup claimed a task.

**Cause.** The restore deleted each group's revocations, on the unchecked guess that the key was new.

**Fix.** A backup records the key's fingerprint, and `restore` refuses a node that has that key. Refusing alone would only have moved the fault, since the key can be copied in a minute later. So the restored groups also revoke the whole key.
A backup of 0.5.0 or earlier has no fingerprint. At first it only kept its revocations, so with the old key a token that was revoked after the backup worked again. Its groups now also revoke every token from before the new cluster's `init`, as a revocation of all names.
A check in each node, by `node.toml`, would have been simpler, but an added node does not know that its cluster was restored, nor when. The time of the restore would cover more, but replicas must write the same rows.
What is left needs the manual's order reversed: the old cluster issues a token after the new one's `init`, revokes it after the backup, and its key is copied into the new one.

**Cost.** A restore writes other rows than before, so its seed has a new id. Restore all nodes of a group with one release.

**Test.** `RestoredTokenKeyTest`.
