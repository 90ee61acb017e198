# Python goes back to a promoted site's old nodes if they run 0.5.0

Topic: The cluster

Open. [The design](../decisions/clients-and-moved-sites.md) foresaw it, and a model that tested the devices showed it on real nodes. The manual had promised the opposite.

**How it shows.**

1. Make a cluster of 0.5.0 with the sites `hq` and `wh07`, and a standby of `wh07` at `hq`. Run only `hq`'s nodes on 0.6.0.
2. Give a Python client of 0.6.0 the nodes of `wh07`. Cut those off from `hq` and from the client, and promote the site.
3. Enqueue a task, which the host acknowledges.
4. Let the client reach the old nodes again, pause the host's for 3 s, and read the task.

The read got `task_not_found` in three pauses of three, and the old side acknowledged the next enqueues. The Java client stayed at the host.

**Cause.** Over HTTP the node checks `Viewq-Promoted`, and 0.5.0 ignores it. The client cannot tell such a node from one that rightly answers for another site with an old map, since it has no table of zones.

**Until then.** Stop the old nodes, or have them fenced.

**Tests.** `test_standby_site.py` asserts the wrong outcome.
