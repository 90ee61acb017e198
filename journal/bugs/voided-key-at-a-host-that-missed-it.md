# A host that had missed the voiding of its signing key let revoked tokens through

Topic: Tokens and certificates

Found by the model that [made room for more revocations](limit-of-revocations.md).

**How it showed.** To make room, `revoke` replaces all revocations of a former signing key by one of that key. A host that still had the key, and had not heard of that, passed its tokens' requests on, and groups took them. So did the directory.

**Cause.** A request carried only its token's id, so only the node that had checked the signature could apply a blanket revocation.

**Fix.** A request, its log entry and a proposal now also carry the token's key and expiry. Nodes, groups and the directory judge a token by the same rule.

**Cost.** At level 2, each write of a secure cluster takes 8 more bytes in the log. Level 1 has no blanket revocations, and its entries are unchanged.

**Tests.** `RevocationsTest.aGroupRefusesTheTokensOfAVoidedKeyThatANodeHasLetThrough` and `EditorTest.theDirectoryDeniesAChangeThatIsMadeWithATokenOfAVoidedKey`.
