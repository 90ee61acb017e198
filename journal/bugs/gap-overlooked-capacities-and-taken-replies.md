# `gap` overlooked locks' capacities and replies that were taken

Topic: Backups, founding and recovery

Found by models that tested the standbys. A lock that was closed in the gap was open on the new side, and nothing said so. A producer that had taken a reply in the gap heard again when the task was completed on the new side. And with old nodes of 0.5.0, which give no delays or terms, the command exited with 0.

**Causes.** A capacity has no event. A finished reply has no payload left to name its task. And a page of 0.5.0 passed for a whole one.

**Fix.** Both sides list the capacities that are not the default, so one that was reset in the gap is found too. A reply's enqueue directly follows the event that it reports, at the same position, which names its task without a payload. That is the conflict `replied`, and the manual pauses the reply's queue until the repeat is cancelled.
A completion without a reply would have spared that step, but is a new field of the API. Old nodes of 0.5.0 with any later entry now make the command exit with 4.

**Cost.** The list of capacities is one pass over them on the group's thread, also at the host. Beyond 50,000 in a group, the command says that it has not compared them.

**Tests.** `GapTest.everyDifferenceIsAConflictAndMendingThemLeavesNone` and `aReplyThatTheProducerHasTakenInTheGapIsAConflictAndItsRepeatCanBeCancelled`, which showed the bug before. No test in the repository has old nodes of 0.5.0.
