# A revoked admin discarded a fenced site, and could recover a group

Topic: Tokens and certificates

Found by a model that tested certificates, tokens and bad input. The recovery was an admitted limit.

**How it showed.** A fenced site was cut off, and `revoke` exited with 0. The revoked token then had its three nodes discard their data.
In the same way, a node that had missed a revocation took that admin's order to recover. When its link returned, the directory granted the era. It also took the word that a backup was finished, which silences an alert.

**Cause.** Each path chose for itself whether to ask anybody about the token.

**Fix.** `AdminPath` lists all such paths, each with its judge. A discard asks the directory first, and a backup's notice the directory or a group. An order to recover leaves its token with the node, which sends that with its request for the era. Proposals already have a token, so no format changes.

**Cost.** A node cannot discard while it cannot reach the directory. A node whose name has gone to another can ask only through a node of 0.6.0.

**Tests.** `SecurePortsTest.aNodeThatHasMissedARevocationDoesNothingForThatAdmin` and `RevokedAdminTest`. Both fail on 0.5.0.
