# A Worker that was revoked while its site was lost was never told

Topic: Workers

Found by a model that tested certificates, tokens and bad input.

**How it showed.** After a promotion and a revocation, a Python Worker still waited after 110 s, with no `AccessError`.

**Cause.** A client finds a promoted site by asking the standby for the map. It took the standby's 401 for one more failure of the uplink, and went on calling the dead nodes. The Java client did the same, and so would both with a token that had expired.

**Fix.** A call that misses its deadline reports the standby's refusal of the token, if that came during the call. A failure of TLS there does not count, or one bad certificate at the host would end every Worker while its site restarts.

**Cost.** It takes up to a minute and a call's timeout. A change that may have been sent still ends as unknown.

**Tests.** `StandbySiteTest.aTokenThatTheStandbyRefusesIsWhyACallMissesItsDeadline`, and its twin in `test_standby_site.py`.

## A refusal between two calls

`StandbySiteTest` failed once, in a full run. The standby can be asked just as a call ends. Its refusal then belongs to no call, and counted as an answer, so the next question came 30 to 60 s later. A node that has rejected the Java client now counts as unanswered, and the next is asked after 5 s. The test is unchanged.

## The first fix missed the Workers

A model that tested the clients ran both Workers at a promoted site, with revoked tokens. After 100 s neither had been told. A Worker's calls have no deadline, whatever the client's timeout, and the first fix's tests had only stood in for one, by a read that they repeated.

The standby's refusal now ends any call that is under way. One keeper's clock or key may be wrong, so Java needs a revocation or most keepers' word, and Python a second keeper's unless it reaches no other. A write that may have been sent still ends as unknown, so a Python Worker that then resolves it fails at the next question to the standby, up to a minute later.

The tests are `StandbySiteTest.itAlsoEndsACallWithoutADeadlineSuchAsAWorkers`, and `test_it_also_ends_a_worker_whose_calls_have_no_timeout` in `test_standby_site.py`.
