# A Worker that was revoked while its site was lost was never told

Topic: Workers

Found by a model that tested certificates, tokens and bad input.

**How it showed.** After a promotion and a revocation, a Python Worker still waited after 110 s, with no `AccessError`.

**Cause.** A client finds a promoted site by asking the standby for the map. It took the standby's 401 for one more failure of the uplink, and went on calling the dead nodes. The Java client did the same, and so would both with a token that had expired.

**Fix.** A call that misses its deadline reports the standby's refusal of the token, if that came during the call. A failure of TLS there does not count, or one bad certificate at the host would end every Worker while its site restarts.

**Cost.** It takes up to a minute and a call's timeout. A change that may have been sent still ends as unknown, and a call without a timeout still waits.

**Tests.** `StandbySiteTest.aTokenThatTheStandbyRefusesIsWhyACallMissesItsDeadline`, and its twin in `test_standby_site.py`.

## A refusal between two calls

`StandbySiteTest` failed once, in a full run. The standby can be asked just as a call ends. Its refusal then belongs to no call, and counted as an answer, so the next question came 30 to 60 s later. A node that has rejected the Java client now counts as unanswered, and the next is asked after 5 s. The test is unchanged.
