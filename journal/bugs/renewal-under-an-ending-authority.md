# `renew` could not move the expiry

Topic: Tokens and certificates

Found by a model testing the operator's tools.

**How it showed.** With the cluster's own authority, `renew` exited 0, and `viewq_certificate_expiry_seconds` stayed as it was. Ten years after `init`, the alert's advice would not have helped.

**Cause.** The authority ends with its first certificates, and nothing renewed it.

**Fix.** In its last year, `renew` signs the authority's certificate anew with the same name and key, so old and new files work together. It always says how long the new files are good.
It does not prolong the authority sooner: clients keep their own copies, and a routine renewal would silence the only alert that precedes the end of those.

**Cost.** None.

**Test.** `SecureInitTest.renewProlongsAnAuthorityThatIsEndingForEachNodeInItsTurn` and `RenewalTest.anAuthorityThatIsEndingIsProlongedAndVouchesForTheSameNodes`.
