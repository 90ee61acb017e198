# Replacing every node never ended, and the log advised deleting the only copy

Topic: Moves

Found by a model testing the operator's tools.

**How it showed.** After `viewq cluster replace` of a cluster's only node, nothing moved. The new node refused the old one as removed, and
the old one, which had the only copy, logged that its directory should be deleted. `client.toml` listed only the new node, so no command worked.

**Cause.** The new `node.toml` and `client.toml` left out the nodes that were leaving, though they might be the only ones with the map. And a
node without a map took its own list for one, so every lower number that the list lacked counted as removed.

**Fix.** Both files list leaving nodes until they have gone, unless another node has taken the address. Only a map that the directory
has published can show a node removed. A node that hears of its removal no longer advises a deletion, since it cannot see its groups serve.

Reading the code for the same kind gave two more:

- `cluster remove` advised the deletion whenever the moves ended, also if `undrain` had taken the removal back. It now looks at the map, and so does `drain`.
- With one replica, a new node could be given the address of the node that it replaces. The two could never run at once. That is refused.

**Cost.** None. `cluster wait` now also updates `client.toml`.

**Tests.** In `ChangingClusterTest`, `allNodesThatHaveTheMapCanBeReplacedAtOnce` and `aRemovalThatIsTakenBackAdvisesNoDeletion`.
`MeshTest.aNewNodeWithoutAMapCallsNobodyRemoved` and `EditorTest.theAddressOfAnOnlyCopyGoesToNoOtherNodeUntilThatHasMoved`.
