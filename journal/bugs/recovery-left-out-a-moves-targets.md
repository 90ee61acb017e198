# A recovery's plan left out the nodes that a group was moving to

Topic: Backups, founding and recovery

Found by reading the code.

**How it would show.** A node comes back on an empty disk, with a map from the start of a move that has long ended. The node that now has the
group is off. `viewq recover` lists nobody as absent, so the operator takes the data for lost.

**Cause.** The plan named only the group's seated replicas.

**Fix.** It also names the move's targets that did not answer with a replica.

**Cost.** None.

**Test.** `RecoveryPlanTest`.
