# Each connection that was reset early logged a stack trace

Topic: Slow nodes and links

Found by a model checking clients' records.

**How it showed.** 200 clients gave up at a paused node with a reset, as the recipe advises. The node logged 200 warnings when it woke.

**Cause.** A connection without TLS had no handler while it waited for its turn.

**Fix.** It has one that closes it.

**Cost.** One small object for each waiting connection.

**Test.** `AwakeningTest.connectionsThatWereResetMeanwhileAreNotWorthAWarning`.
