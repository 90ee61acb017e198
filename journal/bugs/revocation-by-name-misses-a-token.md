# `revoke --name` left one of the name's tokens working

Topic: Tokens and certificates

Found by a model testing the operator's tools.

**How it showed.** `issued.tsv` lacked its last newline, after an editor or a `viewq token` on a full disk. The next token's line was glued to the one before.
`revoke --name` then exited 0 without that token, or, if the cut was inside an id, refused all of the name's tokens.

**Cause.** The writer appended blindly, and the reader took each line's first two cells and passed over the rest.

**Fix.** The writer locks the file, ends an open line first, and cuts a failed write off again. The reader finds an entry wherever it stands in a line, since
files of earlier releases may be glued already. A line that has the name but is no entry, as when an editor turned tabs into spaces, makes the command refuse and give the line's number.

**Cost.** None. A name that was itself changed in the file cannot be noticed.

**Test.** `IssuedTokensTest`, `SiteFilesTest.tokenLeavesNoPartOfALineOrOfAToken` and `ChangingClusterTest.aNameIsNotRevokedWhileOneOfItsLinesCannotBeRead`.
