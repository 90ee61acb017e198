# Two slow surveys seemed to hold up a node's own report

Topic: The dashboard and alerts

Seen by a model in a test that failed on two cores, which was then reordered so that its surveys did not overlap.

**How it showed.** `viewq views` gave up on one slow survey, and the next `viewq views` printed nothing.

**Cause.** The test, not the node. It made a survey slow by sleeping in `Administration.map()`, which promises not to block, on the JDK's common
pool. On two cores that pool has one thread, which the test's three nodes share. The second survey queued behind the first and then slept itself,
so it passed the page's time limit. With the code of that day and a pool of one thread, the second of two requests for `/v1/overview`, 300 ms apart, got 503
three times of three. With a stall that leaves the pool its thread, it got the whole overview three times of three.

In a real node that call reads a field, a survey waits for its answers without a thread, and a report waits for no disk.

**Fix.** The test's stall is a join, for which the pool adds a thread. Its surveys overlap again, in their first order.

**Cost.** None: the node is unchanged.

**Test.** `AdminCommandsTest.viewsWaitsForASlowSurveyButOnlyUntilItsTimeout`.
