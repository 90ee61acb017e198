# `renew` wrote certificates that no node could use

Topic: Tokens and certificates

Found by a model testing the operator's tools.

**How it showed.** While the authority was being changed, `ca.pem` had the new one first. `renew` and `cluster add` exited 0, and the node did not come back from its next restart.

**Cause.** The file's first certificate was taken for the issuer, whichever key signed.

**Fix.** The issuer is the certificate whose key is `ca.key`. If there is none, nothing is written.

**Cost.** None.

**Test.** `RenewalTest.theClustersOwnAuthorityIssuesWhereverItStandsAmongOthers`, and the one after it.
