# Two nodes that were replaced at their own addresses left groups beyond recovery

Topic: Backups, founding and recovery

Found by a model testing the operator's commands.

**How it showed.** Five nodes, three replicas. Two hosts were rebuilt, and `cluster replace` took each at its old address. For the groups that were on both,
`viewq recover` showed a plan and then exited with 4, every time, blaming the links between nodes. Nothing was lost. `viewq up` also failed after one such
replacement, since it started both the old node and its successor.

**Cause.** A recovery needs a majority of the seats to run, and the successors held the old nodes' ports. The directory guarded only a group's single replica against that.
And `RecoveryPlan` counted a newcomer without a seat towards the majority, so it never gave the true reason. With one replica it advised a `--start-empty` that could not work.

**Fix.** `Editor` refuses any change after which a group's majority could not run for want of its addresses, and says to recover first. The plan counts a newcomer only if it may have a seat.
For a cluster that is in that state already, `recover` says to give a successor another port. `viewq up` passes over a node whose address has been taken.

**Cost.** Of two nodes that make a group's majority, the second can be replaced in place only once the first one's moves are over.

**Test.** `EditorTest.noGroupsMajorityGivesUpItsAddressesAtOnce`, `RecoveryPlanTest` and `ChangingClusterTest.aLocalClusterStartsWithoutANodeWhoseSuccessorHasItsAddress`.
