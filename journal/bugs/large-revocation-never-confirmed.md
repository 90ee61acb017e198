# A large revocation was never confirmed

Topic: Tokens and certificates

Suspected by a model testing tokens, and reproduced while fixing it.

**How it showed.** `revoke` of 50,000 ids in a healthy cluster with 128 groups exited with 4 at each of over twenty tries. It named 26 to 52 groups as out of reach, and other ones each time.

**Cause.** `RevocationProbe` sent every id to every group, 400 KB each, and had 2 s for all of them. Each try began afresh.

**Fix.** It sends at most 100 ids, and the sum of all digests that the map lists. A group with that sum has them all. Any other answers with its list, which the node checks. Groups of 0.3.0 know that question already.

**Cost.** None.

**Test.** `RevocationProbeTest`.
