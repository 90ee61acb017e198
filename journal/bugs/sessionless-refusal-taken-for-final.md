# An enqueue without a session was refused for good, and then applied

Topic: The API

Two models found it, one with a record of clients and one by reading the clients. A pack named a pick that was not there yet. Its first copy lay in a node that was cut off for a second. A second copy got `task_not_found`, which the relay, both clients and the recipe took for final. The pick arrived, and the first copy added the pack.

That code is final for an operation, because its result is recorded and every other copy gets the same. Without an operation ID nothing is recorded. The rule is now that **a failure speaks for all copies only if the request has an operation ID**. If another copy is in doubt, the caller gets `outcome_unknown`.

- The relay applies it to stored results too, which it had passed on unread.
- Both clients first wait for the answers to their other copies, as after any refusal of one copy. So a hedge that is also refused still gives the plain error.
- Behind an HTTP proxy, which may have tried another node first, the Python client calls such a refusal unknown even for its only copy.

Waiting until the other copies have expired, and asking again, would give a definite answer. It would hold the caller for 4 s, and a copy in a proxy has no expiry, so it was not built.

`outcomes.csv` has eight new rows, to which both clients are held. `RouterTest` and `test_recipe.py` have one case each. The simulator's `Webhook` now sends single copies of packs before their picks, and demands that no refused task exists.
