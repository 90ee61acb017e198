# A promotion took a copy for lost that had passed to its heir

Topic: Backups, founding and recovery

A rerun of the script for [a keeper that leaves in a switch](keeper-leaving-in-a-switch.md) found it, in one run of three. Two fixes met. A replaced keeper now keeps its copies until its heir is filled, and a promotion now goes on only from the nodes that its plan showed. The heir was filled between the plan and the change, so the old keeper rightly deleted its copies. The promotion exited with 4, and told the operator to start a node that had left the cluster. The heir had the data.

The promise is about the data, and not about who holds it. So `ReseatedGroups` also accepts a node that has reached the position which was shown. It asks for that only when no shown node is left.

`PromoteTest.aCopyThatPassesToItsHeirWhileTheOperatorIsAskedIsNotLost` lets the heir fill while the command waits for its answer, and fails without the fix.
