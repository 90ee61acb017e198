# A token file that was missing for a moment ended a Worker

Topic: Workers

Found by a model testing the clients, which deleted the file and issued it again.

**Cause.** Python asks its token function at each request, where Java asks once for a connection and allows three tries. One exception, as while the file is replaced, failed the call and so the Worker.
A second model ended a Java Worker too, in one run of five, with a failover at that moment.

**Fix.** If the function raises, or returns nothing, either client goes on with its last token. It logs the first exception of a series. The nodes still refuse that token once it has expired or is revoked.

**Cost.** A program can no longer stop its own calls by raising there. It closes the client instead.

**Tests.** `test_a_token_outlasts_a_moment_without_its_file` and `LastingTokenTest`.
