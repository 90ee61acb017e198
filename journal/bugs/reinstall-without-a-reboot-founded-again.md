# First nodes whose files were replaced without a reboot founded a second cluster

Topic: Backups, founding and recovery

Found by a model that looked for anything which outlives a [reinstall on the first day](first-nodes-installed-anew.md).

**How it showed.** A cluster moves off its first node, and is out of reach. That node gets the files that `init` wrote and an empty data directory, as a container does that is made anew. It founds an empty cluster with the same identity.

**Cause.** Only `founded.toml` forbade a founding, and it went with the node's directory. The witness in the host's `/dev/shm` still said that groups had admitted another disk of this node, and nobody asked it.

**Fix.** A node whose witness or `synced` shows that, and whose own disk no group has admitted, records the directory as founded. One such founder is a veto. A cluster that begins from a backup is exempt, since it may be emptied and restored again.

**Cost.** To begin afresh on the same machines takes a new `viewq init`, as it did whenever the nodes' directories were kept.

**Test.** `OldFilesTest.aFirstNodeWhoseFilesAreReplacedOnTheFirstDayWithoutARebootFoundsNothing`.
