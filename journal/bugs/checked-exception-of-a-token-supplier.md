# A token supplier's checked exception ended a Java Worker

Topic: The Java client

Found by a model testing the clients.

**How it showed.** The token file was missing for 3 s while a node restarted. The supplier threw `NoSuchFileException` undeclared, as Kotlin does, and the Worker ended.

**Cause.** The last token was used only after a `RuntimeException`.

**Fix.** It is used after any exception. That costs nothing.

**Test.** `LastingTokenTest.andACheckedExceptionAsKotlinThrowsIt`.

**Still open.** The last token is that of the last connection. If the supplier fails just as that one expires, the client has no other, though the file had been replaced long before. No fix was tried.
Waiting out such refusals would hide a supplier that has failed for good, and asking it between connections needs a timer. `itDoesNotFallBackOnATokenThatHadBeenReplaced` is expected to fail.
