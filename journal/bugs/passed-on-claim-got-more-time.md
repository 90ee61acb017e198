# A claim that a leaving replica passed on was answered late

Topic: Leases, sessions and time

**Found** by seed 41062569 of the simulator, at fc7e8c3a. A claim had no answer 5 s after its `wait_ms`. Release 0.3.0 has the same code.

**Cause.** A replica that is moving away gives its waiting claims to the node's router, which allows each 4.6 s beyond what is left of its wait.
This replica had been cut off, and passed the claim on 1.1 s after its wait had ended. So its time began again.

**Fix.** A claim whose wait ended over 300 ms ago stays with the replica, like any claim that does not wait, and keeps its deadline.

**Cost.** If that replica then departs, the client gets `no_quorum` or `outcome_unknown`, and sends the claim again.

**Test.** `DepartureTest.aClaimWhoseWaitEndedLongAgoKeepsItsDeadline` fails without the fix.
