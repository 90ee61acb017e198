# Who may do what: one table for peers, and one for admins

Topic: Tokens and certificates

Three holes had one cause: each kind of link and each administrative path decided for itself whom to believe. A [printer changed the map](../bugs/another-hosts-certificate-changed-the-map.md), a [removed node kept its links](../bugs/removed-node-kept-its-links.md), and a [revoked admin discarded a site](../bugs/revoked-admin-at-a-cut-off-node.md).
Now `Standing` is the table for peers, and `AdminPath` that for admins. `PeerRightsTest` tries 12 kinds of caller with 6 purposes, 3 eras and 2 releases. `SecurePortsTest` takes its paths from `openapi.yaml`, so a new one is tried with the lesser roles by itself.

## A peer that is not where the map has it

| option | why not |
|---|---|
| Demand the `viewq:` name of every peer | Running clusters with a firm's certificates would fall apart at the upgrade |
| Let a certificate without the name listen, but take no map from it | Any host of the firm could read the map |
| Take no map from a namesake at all | After a recovery, a forgotten node may hear only from nodes that have its old peers' names. It would never be fenced |
| Demand the name of all but a listed node at its listed host | Chosen |

So a namesake with the name is still believed about its era. It was a node of this cluster, and that name has not been removed.

## A revoked admin's order to recover

The first plan was to ask the directory before taking the order. But one `recover` often brings back the directory and the groups together, and asks the nodes one after another. Each would have waited seconds for a directory that was not yet there, while the directory's own order lapsed.
The group needs the directory's grant anyway. So the token goes with that request, which costs no message and no wait.

The first test of this hung, since a recovery needs a majority of the nodes to be present, if only on empty disks.

## What cannot be fixed

| limit | why |
|---|---|
| A node that has missed a revocation shows its own pages, and takes an order to recover the directory | For that node, a revocation behind a cut and a cluster whose other nodes are lost look the same. In the second case these are the only way back |
| A node that has missed a removal trusts that key, even for a newer map | Likewise. It would take maps that are signed by a key which no node has, and nodes make maps without an operator |
| A recovery `--without-absent-groups` takes a token whose revocation only absent nodes know | Nothing that runs has the fact. The operator's files count too, so the revocation must also have been made from another copy. Waiting longer than 2 s for a group that is down adds no knowledge. `FencedNodesTest` shows on real nodes that it holds again when the site returns |
| `revoke --name` misses a token that is dated ahead, unrecorded and unseen | It has the same bytes as a replacement that is issued on that date. Refusing future dates would only delay it. A new signing key voids it |
| The lists of revocations are bounded | They must fit one log entry. No token is beyond reach: a name that does not fit is revoked by ids, and a new key voids all and makes room, as the refusals say and `RevokedTokensTest` shows |
| Strangers that send a TLS hello can stop a full node's requeues | Before the token, a stranger's connection has the same bytes as a holder's. [A late requeue is the lesser harm](../bugs/silent-strangers-held-requeues.md). `ConnectionSlotsTest` keeps it as a known issue |

Turns for each token were not built. Zones and sessions take turns, so a token can crowd only its own zones, by opening many sessions.

## Checks and promises that changed

- security.md no longer admits `recover` of a group from a revoked admin, nor unlimited connections. It now says that a node which has missed a removal trusts the key, which was always so.
- The planted bug `two-histories-link` was ported to `Standing`.
- The simulator's links go by the same table, and so now end at a removal too.
- `SiteTokensTest` expects the refusal of an outer site's token only below level 4.
