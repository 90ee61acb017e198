# A holder lost its task at another site's node that had long been cut off

Topic: Leases, sessions and time

[The fix within a site](long-silent-node-ceased-to-count.md) left this, and a model that tested that fix showed it on real nodes.

**How it shows.** A robot claims a task of `wh07` by way of a node of `hq`, in a queue that requeues. The link between the sites is cut. 18 s later, and 1 s before its lease ends, its `extend` gets 503 from that node. Its retry at `wh07` gets `stale_token` within 2 s, and a second robot has the pallet's lock. If the cut is 3 s old, it keeps the task.

**Cause.** A site hears of another site's node only over the relay link. `Reports` forgets that link's last report 15 s after it broke, though the node goes on telling holders to retry.

| option | verdict |
|---|---|
| Let every site count the cluster's tree | One dead node anywhere would delay every site's requeues by 15 s |
| Count that tree only after a relay link has broken, until the tree is whole | It misses a node that is cut off from this site alone |
| **Count a silent node until it can be dialled again, or is removed** | Chosen. It needs no new message |

**Fix.** `OutsideReporters` remembers the other sites' nodes that report on behalf of holders. While one is silent, requeues are 15 s late. It may come back to another replica, so it is dialled once a second, and forgotten after three successes.
A node also reports for a while after any request. Those reports do not count, or a head office that only enqueues would delay a site's requeues in every outage of the uplink.

**Cost.** A site whose holders have ever worked through another site's node requeues 15 s late for as long as that node is away.

**What stays.** The memory is that of the one node which was reported to, and is lost if that restarts during the cut. A node that has never passed on a claim or a holder's command for the zone is unknown to the site. Covering either takes the first option.

**Test.** `HolderAtAnotherSiteScenariosTest`. It replaces the expected failure in `HolderWaitsTest`, which had no links to dial.
