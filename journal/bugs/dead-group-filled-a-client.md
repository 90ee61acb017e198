# One group without a majority made a Java client refuse all its zones

Topic: The Java client

Found by a model testing the clients.

**How it showed.** A gateway had one claim under way for each of 1,000 robots, whose group lost its majority. After 76 s every call for a healthy zone failed as `OVERLOADED`, though only 1,001 calls were unanswered.

**Cause.** Each claim that met its deadline stayed behind as a `resolve`, which kept its room and was sent again each second. That was so even if every copy had been refused with `NO_QUORUM`, and so could never be applied.

**Fix.** The client resolves only while a copy may be applied, and stops when the last is ruled out. On a cluster without `after_applied`, the application's own `resolve` of such an operation still waits for its turn:
a model testing the fix saw it let a successor overtake. `norIsOneThatHasLeftTheLineResolvedEarlyThere` shows that.

**Cost.** None. Operations that really are in doubt still keep their room, which is what bounds them.

**Test.** `SessionOrderTest.anOperationWhoseOnlyCopyIsRefusedAfterItWasGivenUpKeepsNoRoom`.
