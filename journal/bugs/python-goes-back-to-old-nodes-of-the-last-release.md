# Python goes back to a promoted site's old nodes if they run 0.5.0

Topic: The cluster

[The design](../decisions/clients-and-moved-sites.md) foresaw it, and a model that tested the devices showed it on real nodes. The manual had promised the opposite.

**How it shows.**

1. Make a cluster of 0.5.0 with the sites `hq` and `wh07`, and a standby of `wh07` at `hq`. Run only `hq`'s nodes on 0.6.0.
2. Give a Python client of 0.6.0 the nodes of `wh07`. Cut those off from `hq` and from the client, and promote the site.
3. Enqueue a task, which the host acknowledges.
4. Let the client reach the old nodes again, pause the host's for 3 s, and read the task.

The read got `task_not_found` in three pauses of three, and the old side acknowledged the next enqueues. The Java client stayed at the host.

**Cause.** Over HTTP the node checks `Viewq-Promoted`, and 0.5.0 ignores it. The client cannot tell such a node from one that rightly answers for another site with an old map, since it has no table of zones.

**Fix.** A client that has been served under the promotion adds `+promoted` to `Viewq-Cluster`, which 0.5.0 refuses. [The design](../decisions/clients-and-moved-sites.md#old-nodes-of-050) has the options, and what is left. The steps above then gave the right answer in three pauses of three. The recipe has the same rule, and was tried only against scripted nodes.

**Cost.** One more header after a promotion, and one refused copy for each node of 0.5.0 that has the new map.

**Tests.** Four in `test_standby_site.py`, which replace the one that asserted the wrong outcome, one in `test_recipe.py`, and `PromotedHeaderTest`.
