# A hedged copy's late answer passed for the check

Topic: The Java client

Found by a model testing the clients, after [the first fix](java-late-answers.md).

**How it showed.** An `extend` was hedged, and the robot then stood still for 3 s while its task went to another. The call returned `CLAIMED`.

**Cause.** The first late answer sent the request again and doubled the age allowed. The other copy's answer, just as late, then passed.

**Fix.** Once a check has been sent, answers to earlier copies are ignored. The Python client drops its earlier copies, so it had no such fault.
It also checks a late `resolve` of a claim and a late list of what a worker holds, and the Java client now does too.
At first such an answer still called off the check of a waiting claim, which then hung until its wait was over. A second model found that.

**Cost.** None.

**Test.** `LateAnswerTest.aHedgedCopysLateAnswerDoesNotPassForTheCheck`, `aSecondLateAnswerDoesNotCallOffTheCheckOfAWaitingClaim`, and `LateGrantsTest.aResolvedClaimAndAWorkersTasksAreCheckedToo`.
