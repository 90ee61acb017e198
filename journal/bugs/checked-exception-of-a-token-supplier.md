# A token supplier's checked exception ended a Java Worker

Topic: The Java client

Found by a model testing the clients.

**How it showed.** The token file was missing for 3 s while a node restarted. The supplier threw `NoSuchFileException` undeclared, as Kotlin does, and the Worker ended.

**Cause.** The last token was used only after a `RuntimeException`.

**Fix.** It is used after any exception. That costs nothing.

**Test.** `LastingTokenTest.andACheckedExceptionAsKotlinThrowsIt`.

**Fixed later.** The last token is that of the last connection. If the supplier failed just as that one expired, the client was refused, and so was Python's. Asking the supplier between connections would only narrow the gap.
A refusal of a token that the supplier did not just give now counts as a lost connection. After 30 s of that it is final, so a supplier that has failed for good is still reported.
