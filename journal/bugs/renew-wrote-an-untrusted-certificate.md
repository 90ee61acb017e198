# `renew` wrote a certificate that the node did not trust

Topic: Tokens and certificates

**Found by** a model testing the operator's tools.

**How it showed.** `viewq renew --certificates DIR`, with a certificate of a new authority, exited with 0 and overwrote the node's good key. The node's next start ended with status 2.

**Cause.** The certificate was checked against `DIR/ca.pem`, which the node never gets.

**Fix.** It is checked against the node's own `ca.pem`, for every node before anything is written. The refusal says where to add the authority.
A model testing the fix found the same without `--certificates`, for a node that no longer trusts the cluster's own authority. That is refused too.

**Cost.** The authority must be in `site/nK/ca.pem`, not only on the host. The hosts' and the peers' copies are not checked.

**Tests.** In `SecureInitTest`, `renewWritesNothingUnlessEveryNodeTrustsItsNewCertificate` and `renewSignsNothingForANodeThatNoLongerTrustsTheClustersOwnAuthority`.
