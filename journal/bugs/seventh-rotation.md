# Python's `follow` failed at the seventh new token in one wait

Topic: Commands

Found by a model testing the clients.

**How it showed.** Seven tokens were replaced and revoked within 50 s, in a quiet zone.

**Cause.** The bound on changes of token, which ends a function that keeps making bad ones, also counted good ones.

**Fix.** A token under which a copy has waited for over a second does not count.

**Test.** `test_a_wait_outlasts_any_number_of_revoked_tokens`.
