# Nodes whose addresses were edited started without a word, and never met

Topic: Commands

Found by a model testing the operator's commands.

**How it showed.** A cluster that had never been changed got new addresses in all its files. Its nodes listened on the new ones and dialled the old, and no group served.

**Cause.** The map counts from the first start, where the manual said from the first change. Nothing compared it with `node.toml`.

**Fix.** A node compares them when it starts. If all of several addresses differ it exits with 2, and otherwise it warns: a single old address may be forwarded to the new one, which can be the only way to reach a group's only copy.

**Cost.** A cluster whose files were all rewritten to other names for the same hosts must set them back.

**Test.** `MapCacheTest.aClusterThatHasStartedCannotBeRenumberedInItsFiles`.
