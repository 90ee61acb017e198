# `cluster drain` failed after it had made its change

Topic: Commands

Found by a model testing a node with a read-only directory.

**How it showed.** The command made its change, and then ended with exit code 1 and a bare `FileSystemException`. The other nodes' directories
kept their old maps, and `cluster add` would not have written the new node's.

**Cause.** The first `cluster.map` under `--cluster DIR` that could not be written ended the command.

**Fix.** Each such file gets a warning that names it, and the command goes on. It costs nothing.

**Test.** `ChangingClusterTest.aNodesDirectoryThatCannotBeWrittenFailsNoChange`.
