# Python and the recipe said "not applied" behind a proxy

Topic: The Python client

Found by a model testing the clients; the proxy that repeats requests was a lead from reading the code.

**How it showed.** Behind a gateway whose error pages are JSON, an applied enqueue raised `NoAnswerError`. The recipe took a balancer's 503
for a node's, and its text and code differed on 408, 421 and 502.

**Cause.** Any body in the shape of an error ruled its copy out. And a node's own refusal speaks only of what reached that node, while a
proxy may have tried another before.

**Fix.** A 429 or 5xx rules a copy out only with a node's own code for that status, and only if its head shows no proxy. The recipe counts
each as doubt.

**Later.** A proxy may repeat an applied request just as its token ends, and pass on the 401. That [is now in doubt](../decisions/refusals-behind-proxies.md).
A proxy that passes answers on byte for byte went unnoticed until 0.6.0. Since then `discover=False`, the manual's setting for a balancer, is taken at its word: no 429, 503 or 507 rules a copy out.

**What stays open.** Such a proxy's answer is the very bytes of a node's, so only a setting or the address could tell them apart. The address cannot: a client of one zone knows only that zone's replicas, a node may have many names, and a first call comes before any map.
So a client that has discovery on behind such a proxy still trusts those refusals. So does any client a 403 or 421, which every node gives alike, and a missing step of an enqueue without a session. To doubt that last everywhere would deny every webhook its `task_not_found`.

**Cost.** Behind a proxy, some calls that were not applied end as unknown.

**Test.** `BalancersTest`, whose `test_nor_behind_one_that_passes_it_on_byte_for_byte` is for the later fix. `OutcomesTest` and one of `RetriesTest`, which expect direct nodes, now have discovery on. Also `RecipeTest.test_any_copy_that_a_balancer_may_have_passed_on_leaves_doubt`.
