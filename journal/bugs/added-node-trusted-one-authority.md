# A node that was added during a change of the authority could not join

Topic: Tokens and certificates

Found by a model testing the operator's tools.

**How it showed.** The cluster trusted two authorities. `cluster add --certificates own`, with only the new one in `own/ca.pem`, succeeded, but the node
refused all its peers and the moves to it never began.

**Cause.** The node got `own/ca.pem`, and its certificate was checked against that file. Neither step looked at what the cluster trusts.

**Fix.** `cluster add` and `replace` use the cluster's `ca.pem` for both, as they do without the option.

**Cost.** A new authority must be in the cluster's `ca.pem` before a node is added under it, as the manual already asked.

**Test.** `ChangingClusterTest.aNodeThatIsAddedWithItsOwnCertificateTrustsWhatTheClusterDoes`.
