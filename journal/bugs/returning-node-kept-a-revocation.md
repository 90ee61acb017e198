# A revoked token worked after a recovery

Topic: Tokens and certificates

Found by two models, one testing tokens and one the operator's tools.

**How it showed.** A group and the directory were recovered while all who knew of a revocation were away. The token opened a session, and `recover` had said nothing of that.
If the absent node also knew of a zone move, the token still claimed tasks after that node had returned.

**Cause.** `MapCache.offer` refused a map that lacked the node's split before it had looked for revocations that the map lacked. And `recover` did not weigh what absent groups might know.

**Fix.** The node now keeps the directory's newest map apart from the one that it goes by, and gives back the revocations that the newest lacks in either case. A replica of the directory on such a node also works on the newest.
`recover` first gives back what the maps under `--cluster` list, and needs `--without-absent-groups` while groups cannot be asked. See [the rule](directory-learns-back.md).

`revoke` confirmed only the groups in the map, so it exited with 0 though a forgotten group could take the token. It now exits with 4 while the nodes that are unheard since the recovery are enough to serve a group.

**Cost.** That option, and that exit code.

**Tests.** `ForgetfulDirectoryTest`.
