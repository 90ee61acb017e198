# An odd token, manifest or name was not answered in plain words

Topic: Tokens and certificates

Found by a model that tested certificates, tokens and bad input.

| how it showed | cause | fix | test |
|---|---|---|---|
| A signed token without `jti`, `role`, `sub` or `zones` got no answer | A null reached the grant | The parser refuses nulls. So it does an `exp` that overflows | `TokensTest.aSignedTokenThatLacksAClaimOrHasAnOddOneIsRefused` |
| 18 of 70 edited manifests gave `backup --check` a stack trace | Only the checksum was checked | `ManifestCheck` refuses nulls, and numbers out of range, and names the field | `EditedManifestTest` |
| `viewq resume` printed a zone's name with U+202E in it | It did not escape the name | It does | `ResumeByNameTest` |
