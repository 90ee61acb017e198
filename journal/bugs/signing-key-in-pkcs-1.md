# A signing key in PKCS #1 was refused

Topic: Tokens and certificates

Found by a model testing the operator's tools.

**How it showed.** The manual says to replace `keys/token.key` with a new RSA key, and names no format. With one from `openssl rsa -traditional`, `viewq token` said that the file held no RSA private key.

**Cause.** That key and the authority's were read as PKCS #8 only, although a node's key may be in any usual format.

**Fix.** All three are read alike. A `token.pub` in another format is still refused, and the message names the command that writes the right one.

**Cost.** None.

**Test.** `PemTest.aKeyIsReadInEachUsualFormat`.
