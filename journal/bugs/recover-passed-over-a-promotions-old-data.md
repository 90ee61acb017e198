# A recovery passed over a promotion's old data

Topic: Backups, founding and recovery

Found by a model that tested the operator's tools on real processes. A promoted site's host lost its disks, while the fenced old node ran with all the tasks. `viewq recover` said that no node had any data, and offered `--start-empty`. After that, `standby gap` listed nothing and exited with 0, and `standby discard` deleted the last copy.

**Cause.** A recovery asks only the nodes that have seats. Its hint at a standby left out sites that keep old data. A gap begins at the promotion's position, and assumes that the group has all before it.

**Fix.** `recover` refuses to begin such a group empty until the discard. It names the undoing, and `standby remove --force` for giving the data up. The hint at a working standby now has `--to`, which a site that serves at its host needs.

**Cost.** The host's own groups wait for that choice too. A first fix refused only if an old node answered with a copy, and so missed old nodes that were down.

**Test.** `LostHostTest.aPromotedGroupDoesNotStartEmptyWhileItsOldNodeMayHaveItsTasks`.
