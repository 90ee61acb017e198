# Python and the recipe passed on tasks that had been taken away

Topic: The Python client

Found by a model testing the clients.

**How it showed.** The Wi-Fi failed between an `extend` and its answer. The task went to a second robot, and the call then returned
`claimed`.

**Cause.** Only replayed claims were checked. A first answer was believed however long it had been on its way.

**Fix.** `revoked` on an extension raises `stale_token`, and `Outcome` has it too. An answer with tasks that follows over a second of
silence is asked for again under the same ID. The second doubles each time, so a call ends on any link. On Linux the clock counts the time
in which the device sleeps.

**Cost.** One more round trip for a claim that has waited over a second. A release can still come just after the last answer.

**Test.** `LateAnswersTest`, `RecipeTest.test_a_late_claim_is_checked_again`.
