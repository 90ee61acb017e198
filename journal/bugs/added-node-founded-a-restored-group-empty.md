# After a restore, `replace` founded a waiting group empty

Topic: Backups, founding and recovery

Found by a model testing the operator's tools. It came with [an earlier fix](new-site-with-a-dead-node.md), and was never released.

**How it showed.** A restored cluster had a group that waited, since its nodes had been left out of the restore or had a wrong `--data`. One of them was replaced. The group then served with no tasks, and a second robot got a held pallet.

**Cause.** A group gets new founders only if it begins empty. The node that edits the map judged that by its own files, and those of an added node never say that the cluster is restored.

**Fix.** New founders need proof: a first node of a cluster that is not restored, or a map that shows the group's site as added. The other uses of that setting concern groups that only first nodes can now found.

**Cost.** If an added node edits the map of a new cluster, a first group that never began keeps its dead founder, as in 0.3.0.

**Test.** `UnfoundedGroupsTest`.
