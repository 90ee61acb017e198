# A cursor skipped events of a site that was added again

Topic: Feeds and searches

Found by a model that tested recoveries. A site was destroyed, a recovered directory forgot it, and it was added again. A stored cursor then skipped as many new events as it had read old ones, with no 410.

**Cause.** A place names its stretch of events by the cluster and the era. Both sites had the same groups' numbers, in era 0.

**Fix.** From level 4, a group that a recovered directory has made adds a number to that mark, which comes from the version of the map that made it. See [the options](../decisions/naming-a-history.md).

**Test.** `ForgottenFeedScenariosTest.aCursorIsRefusedInASiteThatIsAddedAgain`, which showed the bug before.
