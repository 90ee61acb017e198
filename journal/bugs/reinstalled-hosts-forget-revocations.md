# Hosts that were installed again took revoked tokens

Topic: Tokens and certificates

Found by a model testing the operator's tools.

**How it showed.** All data disks were lost, and the hosts were installed again from the present `site`. After the recovery a stolen token worked on every node.

**Cause.** Only `viewq cluster` commands wrote the maps in `site`, so the copy replaced each host's `cluster.map` with one from before the revocation.

**Fix.** `revoke` writes them too, and `cluster wait` brings in revocations that were made elsewhere. Neither replaces a newer map, which a second command, or a node
that runs in that directory, may have written.

**Cost.** A synced file for each node at each revocation.

**Still open.** A revocation that is made with `--nodes`, or from another copy of `site`, is missing there until the next command that writes the maps. With `--nodes`, `revoke` warns of that.
It cannot write a directory that it was not given, and to refuse without one would leave a stolen token working. A host that reaches any node with the revocation learns it,
so it is lost only with every disk and `cluster.map` that had it.

**Tests.** In `ChangingClusterTest`, `aRevocationReachesTheFilesFromWhichHostsAreInstalled` and `aRevocationWithoutTheSitesDirectorySaysHowToBringItThere`.
`aHostThatIsInstalledFromFilesThatMissedARevocationRefusesTheToken` is expected to fail.
