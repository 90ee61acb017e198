# Hosts that were installed again took revoked tokens

Found by a model testing the operator's tools.

**How it showed.** All data disks were lost, and the hosts were installed again from the present `site`. After the recovery a stolen token worked on every node.

**Cause.** Only `viewq cluster` commands wrote the maps in `site`, so the copy replaced each host's `cluster.map` with one from before the revocation.

**Fix.** `revoke` writes them too, and `cluster wait` brings in revocations that were made elsewhere. Neither replaces a newer map, which a second command, or a node
that runs in that directory, may have written.

**Cost.** A synced file for each node at each revocation. A revocation that is made with `--nodes`, or from another copy of `site`, is still missing until the next command.

**Test.** `ChangingClusterTest.aRevocationReachesTheFilesFromWhichHostsAreInstalled`.
