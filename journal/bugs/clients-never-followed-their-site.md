# Clients never followed their site, in five ways

Topic: The cluster

Models that tested the clients found the first four on real clusters. The last was a known issue.

| how it showed | cause | fix |
|---|---|---|
| Java clients with deadlines, and many idle ones, never followed a promotion if the old nodes' ports refused | Only the prober and a 503 or 504 had the standby asked. Refused connections lead to neither | Every call that lacks its answer does |
| After a switch, clients of several zones and readers of many waited for ever once the site's own nodes were stopped | They kept only their own site's nodes, and those named no standby any more | They also keep nodes at which that site serves |
| One surviving node kept readers of many zones from a promotion | Its empty pages counted as being served | A page with unavailable groups does not |
| A busy Java client with `standby(false)` never heard of a new standby | The map comes with a ping, and only a quiet connection was pinged | Each connection is pinged every 20 s |
| An idle Java client lost a zone that had moved, once its old nodes were gone | A route dialled only its replicas and the given nodes | It asks all nodes that it has heard of, and an excerpt names a few outside the site |

Python also took 429, 507 and its own requests for the map for being served. [The decision](../decisions/clients-and-moved-sites.md) has the rule and its cost.

`moves.csv` shows the first three for both clients, `StandbySiteTest` the fourth, and `FailoverTest` with `DescriptionsTest` the last.
