# A node with a read-only directory started moved groups empty

Topic: Backups, founding and recovery

Found by a model testing the [earlier fix](read-only-node-directory.md).

**How it showed.** A revocation had written `cluster.map`. A node's directory then became read-only, and the node was drained. It lost its data while
the node that had its groups was off, and `viewq recover --start-empty` began those groups on it again. Once the other node was back, both served them.

**Cause.** The guard against an outdated `cluster.map` held only once a group had moved, and it asked that very file whether one had.

**Fix.** It now holds for every map that the directory has published, since any of those may let groups move without being renewed. Three gaps were
then found by reading the code:

| gap | fix |
|---|---|
| The guard went by whether `founded.toml` could be written, so a `cluster.map` that alone is unwritable, such as a mounted file, escaped it | The node writes the file back at its start. After a failure the guard holds until it restarts or saves a newer map |
| Once the directory was writable again with the old file in it, the guard was gone | A group of one does not leave a node until that has written the move down. It cannot leave without that node, so its file is then never too old |
| Only the node's log said why nothing happened | `/v1/node` has the reason, and both `recover` commands print it |

**Cost.** A read-only node that has a `cluster.map` starts no group empty, even if none has ever moved. With one replica it cannot be drained, which the build
6ff92d9 allowed after a copy by hand. A start makes two more syncs if there is such a file.

**Closed since.** A majority of a larger group's old nodes could have old files whatever a running node did, and this entry held that no rule could tell them from nodes whose group had never moved.
That was wrong: [an empty start now needs the running directory's map](../decisions/old-files-found-nothing.md), which replaced the guards above. It was [tried again](../decisions/assumptions-revisited.md) on real processes.

**Tests.** `NodeTest.anOutdatedSeedStartsNoGroupEmpty`, and `OldFilesTest`.
