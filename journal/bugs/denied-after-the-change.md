# A command said "nothing changed" after it had made its change

Topic: Commands

Found by a model testing the operator's commands.

**How it showed.** The token expired while `cluster drain` showed its progress. It exited with 6, and the node was being drained.

**Cause.** Every refusal of the token gave 6, whenever it came. Reading the code showed the same in `cluster recover` and `viewq recover`, and in a change that was sent again after its answer had been lost.

**Fix.** Once a change is made or a recovery has begun, a refusal gives 1, and says so. A refused token after an unanswered try gives 5.

**Cost.** None.

**Test.** `ChangingClusterTest.aTokenThatEndsAfterTheChangeIsNotReportedAsChangingNothing` and `DirectoryClientTest`. The two recoveries have no test of this.
