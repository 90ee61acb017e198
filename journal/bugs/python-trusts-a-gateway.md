# Python and the recipe said "not applied" behind a proxy

Topic: The Python client

Found by a model testing the clients; the proxy that repeats requests was a lead from reading the code.

**How it showed.** Behind a gateway whose error pages are JSON, an applied enqueue raised `NoAnswerError`. The recipe took a balancer's 503
for a node's, and its text and code differed on 408, 421 and 502.

**Cause.** Any body in the shape of an error ruled its copy out. And a node's own refusal speaks only of what reached that node, while a
proxy may have tried another before.

**Fix.** A 429 or 5xx rules a copy out only with a node's own code for that status, and only if its head shows no proxy. The recipe counts
each as doubt.

**What stays open.** A proxy may repeat an applied request just as its token ends, and pass on the 401. No client can tell that from a token
that was bad all along, and calling every 401 unknown would hide wrong settings. A proxy that neither adds `Date` nor rewrites headers'
names is not noticed.

**Cost.** Behind a proxy, some calls that were not applied end as unknown.

**Test.** `BalancersTest`, `RecipeTest.test_any_copy_that_a_balancer_may_have_passed_on_leaves_doubt`.
