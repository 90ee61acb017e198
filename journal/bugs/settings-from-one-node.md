# New nodes and backups took `keep_events` from one node

Topic: Commands

Suspected by a model reading the code, and shown in a test.

**Cause.** Nodes may differ in that setting, as when one's disk is full. `cluster add`, `cluster replace` and `backup` copied it from whichever node answered, so a new node or a restored cluster could delete events early.

**Fix.** They take the longest of up to five nodes.

The options that `backup --check` printed also lacked `--replicas 1`, without which `init` refuses a site of one or two nodes. They have it now. If a script gives its own too, the larger counts.

**Cost.** Up to 2 s if one of those nodes is silent.

**Tests.** `NewSiteTest.aNewNodeKeepsEventsAsLongAsOthersThoughTheOneThatAnswersHasShortenedThat`, and `WholeBackupTest`, which now gives `init` only the printed options.
