# A recovery of the directory brought a removed node back

Topic: Backups, founding and recovery

Suspected by a model reading the code, and shown in a test.

**How it showed.** A directory that was recovered to before a removal listed the node again, though later maps came back. Peers took its key again, and groups were to move to it.

**Cause.** The directory learned back only what a map had, and not what it had dropped.

**Fix.** A map whose numbers cover a node that it lacks shows a removal, and the directory makes that again (`ForgottenRemovals`). It does so only for nodes from before the recovery, whose numbers no other node can have, and only if enough nodes are left.

The moves that follow can reuse the version of a wish that a group had heeded before the recovery. The group would never take such a wish up, so the directory now issues a newer one when it sees the tie.

**Cost.** It needs level 2, where a map shows which nodes are from before the recovery. A drain, or a removal that had not ended, can be undone, and must still be repeated.

**Tests.** In `RelearningTest`, `aLaterMapRemovesANodeThatAnOlderOneHasBroughtBack`, which had been expected to fail at level 1 and now runs at level 2, and `aGroupThatHasHeededAForgottenWishOfTheSameVersionGoesOnMoving`.
