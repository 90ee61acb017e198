# `revoke` said nothing of the nodes that had missed it

Topic: Tokens and certificates

Found by a model testing revocations.

**How it showed.** With a node down, `revoke` answered as it does when all have the revocation. Yet such nodes [may still take the token](stale-nodes-vouched-for-each-other.md).

**Cause.** It waited only for the directory.

**Fix.** It then reads each node's `Viewq-Map` header, which an admin who has just revoked their own token gets too, and names those that do not show the new version.

**Cost.** One request to each node, and some seconds if one is silent or behind.

**Test.** `ChangingClusterTest.aRevocationNamesTheNodesThatMayLackIt`.
