# A host that was installed again took voided tokens

Topic: Tokens and certificates

Found by a model testing the operator's tools.

**How it showed.** The signing key was replaced, and `token.pub` on every host. A host that was later installed from `site/nK` took the voided admin's token, and refused the new one.

**Cause.** The manual said to replace "each node's `token.pub`". It named neither the copies in the cluster's directory nor `admin.token`.

**Fix.** The manual has the whole procedure, which begins with those copies. The code is unchanged: a node goes by its own `token.pub`, and does not compare it with its peers'.

**Cost.** None.

**Test.** None in the suite. The manual's commands were run on three nodes, one of which was then installed again.
