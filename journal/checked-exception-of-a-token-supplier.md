# A token supplier's checked exception ended a Java Worker

Found by a model testing the clients.

**How it showed.** The token file was missing for 3 s while a node restarted. The supplier threw `NoSuchFileException` undeclared, as Kotlin does, and the Worker ended.

**Cause.** The last token was used only after a `RuntimeException`.

**Fix.** It is used after any exception. That costs nothing.

**Test.** `LastingTokenTest.andACheckedExceptionAsKotlinThrowsIt`.
