# A site did not watch its holder's node

Topic: Leases, sessions and time

Found by a model testing moves and sites, on real nodes.

**How it showed.** A robot sent `complete` with 3 s of its lease left, to a node that then froze. It turned to another node 6 s later, and got `stale_token`: a second robot had the task and its lock.
In one story the node had no site, as in any cluster that began without sites. In the other the zone's group had moved to another site while the task was held.

**Cause.** A site's group watches a node from elsewhere only if that node reports to it. `OtherSites` began such reports when it passed on a claim for a group that was at another site *at that moment*,
and for a node without a site it took no peer to be elsewhere.

**Fix.** A node remembers the zone of each claim and holder's command, also of those that it serves itself, and finds their groups and sites again with each map. Having no site differs from every site.
Reading found three more gaps of the kind:

| gap | now |
|---|---|
| A node froze while the group was on its way. Once the last replica had arrived, the group went by its site alone, and forgot that silence | All nodes count for 15 s more |
| Only the replica that was told knew of a foreign node's silence, and it might leave the group | The site's tree carries it too |
| After two splits in quick succession, a node with an old map counted a wait under the grandparent | All ancestors count for 15 s |

Remembering groups and their descendants would need no bound. But a zone that left a shared group would then make its site watch nearly every node of the cluster. That is only the fallback, past 20,000 zones.

**Cost.** A set look-up for each claim. For 15 s after a group has reached a site, a failure elsewhere can delay its requeues. No format changes, but the holder's own node needs the fix.

**Tests.** `OtherSitesTest` and `RequeueLagTest`.
