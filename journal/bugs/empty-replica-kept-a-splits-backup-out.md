# An empty replica kept a split's backup out, and the tasks were purged

Topic: Backups, founding and recovery

Found by a model that tested backups and recoveries on real processes. Two zones moved to another site after a backup, and one of them was split off again there. Both sites were lost and restored.
The first child went on from the copy that its parent had set aside, with both zones' tasks. It gave the second zone up, and no node saved that zone's tasks. Only `--start-empty` was left.

**Cause.** A recovered parent that repeats a split first forks a backup of the child. `Splitter.create` returned in silence if the child's store was reserved, and took that to mean that the child was here.
But a node with an empty disk starts an empty replica of the child, since its empty parent cannot fork one. So every such node skipped the backup. An ordinary recovery hid this, since the node with the old disk made one. That was then the only copy.

**Fix.** Only rows in the child's store excuse the backup. Otherwise it is forked under a spare number, in the same atomic write as the parent's entry, so nothing is purged before it exists.
`ForgottenForks`, which already moved stores from spare numbers, then stops the empty replica and gives the backup its number. If the empty replica has a sequencer, the child lives: it is left to get its data, and the backup is set aside.
The node reports the backup as under way until then, so `recover` waits for it.

| option | verdict |
|---|---|
| Keep the empty replica from starting until its parent has data | A healthy child would stay a replica short for as long as its parent waits |
| Fork straight into `set-aside/` | The write would not be atomic with the parent's, and a node with a seat cannot lend a copy from there |
| **A spare number, and then a move** | Chosen. It takes room for a second copy during the move |

**Left as it was.** A replica that replays a split from its log, once the child has served, still forks only if its copy is prepared. The child has had its tasks on a majority by then.

**Test.** `SplitRecoveryScenariosTest.aNodeThatRunsAnEmptyReplicaOfTheChildMakesWayForItsBackup`. Without the fix, two of three nodes have no copy.
