# How a client follows its site, and never goes back

Topic: The cluster

A model that tested the clients at a site that moves found four ways in which a client never followed, and one in which it followed and then went back to the old side. Each client decided in several places whether it was being served, and neither compared an answer's map with what it knew.

Two rules replace that. Only a whole answer to a call shows that a client is served. And no node whose map is older than a site's promotion answers for that site to a client that has heard of the promotion.

## What the client remembers

| option | why not |
|---|---|
| The highest version of the map that it has seen | A site that is cut off works on with an old map. Its devices ask the standby for the map after any hiccup of ten seconds, and would then be locked out of their own site by any unrelated change |
| One version, that of the cluster's last promotion | The same, whenever some other site has been promoted during the cut |
| Each group's era | If the host and the directory are lost too, and the directory is recovered at the old side, its groups go on in the old era. The client would wait for ever |
| The old nodes' addresses | A balancer hides them, any node with an old map passes requests on to them, and they serve again after an undoing |
| **For each site, the version of the map that last promoted it** | Chosen |

Versions only rise: an undoing and a switch home are later maps, and a recovered directory leaps beyond all earlier ones. A restored cluster has another id. So nothing needs to lift the mark. `cluster replace-site` makes a fence too, and counts alike.

A map names a promotion only while it has its fence. Clients keep what they have heard, since an operator may vouch for old nodes that still run. A site is named by its first group, because its name need not be ASCII.

## Who checks

Dropping the old side's answers is not enough. It would already have added the task or superseded the session, and its robots would do that task a second time. So the request must not be applied there.

- **Over HTTP the node checks.** A balancer can take each request of one connection to another node, and a plain client has no table of zones. It repeats an opaque header, `Viewq-Promoted`, which costs the recipe nine lines. Without a promotion there is no header, and a request costs one look-up more.
- **The Java client checks by itself.** A node of 0.5.0 refuses a request with an unknown field, so a new one would have protected nobody below level 4. A native connection leads to one node, and begins with a ping that gives its map's version. After a promotion, the first request for that site on a connection to a given address waits for that ping, which costs a round trip and 25 ms.

Both use `PromotedSites`. Both also drop the answer to a copy that was sent before the client had heard.

## Asking elsewhere

The timer that asks the standby is now fed by the calls alone: in Java by each review of a call that is not merely waiting at a node that talks, and in Python by each retry and timeout. A page with unavailable groups feeds it too. Pings, requests for the map, 429 and 507 no longer stop it.

A second turn asks the other nodes that the client has heard of. In Java an excerpt of the map also names the replicas of one shared group for that, since a client with one zone otherwise knows only nodes that may all be taken out together. These questions cost a client whose group is down one more connection every 30 to 60 s.

The first plan for a switch was to have the old nodes list the host among `standby_nodes`. That fails in Python, which takes the standby's page only if its map is newer, and after a switch it is the same. So a client that keeps its site's nodes now also keeps some of those at which the site serves.

## Old nodes of 0.5.0

They ignore the header, and a tester [showed the loss](../bugs/python-goes-back-to-old-nodes-of-the-last-release.md) that this design had accepted.

| option | why not |
|---|---|
| Drop every answer from an older map | The old side has then applied the request, and its robots do that task too |
| Ping each connection first, as Java does | A balancer can take the next request to another node |
| Refuse all older maps from the moment that the client hears of any promotion | A cut-off site of 0.5.0 would lose its devices, once they had asked the standby for the map |
| Give the client a table of zones | It does not fit the recipe |
| **Make 0.5.0 refuse the request, by `Viewq-Cluster: ID+promoted`** | Chosen. It takes that for another cluster's id, before it applies anything. This release drops the suffix |

The refusal has the node's `Viewq-Map`. If that is not older, as at a fenced node or after going back to 0.5.0, the client leaves the guard out at that address. It then drops any answer from an older map, and guards again.

The guard begins when a call has been *served* under a map with the promotion. A site that can do that is not cut off, so its nodes get that map too. That spares the client the question of which site its zone is in.

## What is left

- A client that starts after the promotion, and reaches only unfenced old nodes, has heard of nothing and is served there. So is one that has never lost them.
- The host must run this release.
- If one balancer has both fenced and unfenced nodes of 0.5.0 behind it, a copy without the guard can be applied at the old side. Its answer is dropped, so nothing confirmed is lost, and `gap` lists the task.
- An HTTP client that has been served under a promotion's map waits at any node of 0.5.0 with an older one, even for another site that is cut off.
- The header names the newest hundred promotions that still have a fence, and an HTTP client keeps only the newest header.
- The Java client cannot see how a token narrows a prefix. If it reads the empty prefix with one site's token, has heard of another site's promotion, and its own site has been cut off since before that, the read waits for the uplink.

## Checks

`moves.csv` crosses the change, the state of the old nodes and the kind of caller, and `MovesTest` and `test_moves.py` play its 35 rows against scripted nodes. The former Java client fails 10 of them. The former Python client failed 7 in an earlier form of its test, which asked the standby at once. `FailoverTest`'s known issue, that the map's other nodes are never asked, now asserts that they are.
