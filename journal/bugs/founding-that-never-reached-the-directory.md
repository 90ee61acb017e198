# A group was founded again, empty

Topic: Backups, founding and recovery

Known from [an earlier entry](../decisions/old-files-found-nothing.md#what-no-rule-can-close), and reproduced while fixing it.

**How it showed.** The directory allowed a founding, and went down. The group was founded, and served. If its hosts were then installed anew, nothing knew that it had, so it would be founded again without a word.
The same held if the directory was recovered from a map from before the founding.

**Cause.** A group served first, and reported its founding afterwards.

**Fix.** A replica already delivered nothing until its node had recorded the founding. The node now makes that record only once the map shows the founding (`ReportedFoundings`). So a restart needs no directory, as before.
A split's child does not wait, since it can never be founded empty. And a recovered directory takes every other group for founded.

**Cost.** A new group serves one report and one version of the map later. One that had not been founded when the directory was lost needs `viewq recover --start-empty`.

**Tests.** `NodeTest.aNewGroupAnswersNobodyUntilTheDirectoryKnowsOfItsFounding` and `RelearningTest.aRecoveredDirectoryLetsNoGroupBeFounded`.
