# A holder loses its task at another site's node that has long been cut off

Topic: Leases, sessions and time

**Open.** [The fix within a site](long-silent-node-ceased-to-count.md) left this, and a model that tested that fix showed it on real nodes.

**How it shows.** A robot claims a task of `wh07` by way of a node of `hq`, in a queue that requeues. The link between the sites is cut. 18 s later, and 1 s before its lease ends, its `extend` gets 503 from that node. Its retry at `wh07` gets `stale_token` within 2 s, and a second robot has the pallet's lock. If the cut is 3 s old, it keeps the task.

**Cause.** A site hears of another site's node only over the relay link. `Reports` forgets that link's last report 15 s after it broke, though the node goes on telling holders to retry.

| option | why not |
|---|---|
| Let every site count the cluster's tree | One dead node anywhere would delay every site's requeues by 15 s |
| Count a broken relay link until its node is heard again, or removed | The site must learn of that return without a request, and remember the link through its own restarts and failovers. That needs a new message and stored state. It is the likeliest fix, and was not tried |

Devices that call their own site's nodes are not affected, nor are queues that hold, which is the default.

**Test.** `HolderWaitsTest.aNodeOfAnotherSiteThatHasLongBeenCutOffHoldsNoRequeueBack` asserts the wrong outcome.
