# Sites

Topic: The cluster

## Problem

A hash over all groups chose each zone's nodes, so a warehouse that lost its uplink kept only the zones whose majority happened to be in it.

## Design

| part | where |
|---|---|
| Which group has a zone: one that is named for it, else its site's, else a shared one | `ZoneTable`, in `protocol`, so that nodes, commands and the Java client share it |
| Numbers: shared groups from 0, then the directory, then each site's in the order of their names | `Topology.directory`, `Site` |
| One ring for each site, and one of all nodes in which a site counts as a rack | `Pool` |
| Each group keeps the table in its state, and refuses other zones at submission, at delivery and in reads | `OwnedZones` |
| A search asks only the groups that can have its prefix | `ZoneTable.groupsWithPrefix` |

The group protocol did not change, and nor did the maps, files and stores of a cluster without sites.

## Choices

| question | options | choice |
|---|---|---|
| Where are sites' groups numbered? | Below the directory, keeping it last; above it | Above. Earlier clients hash by the length of `ClusterMap.groups`, and later groups must not renumber the directory. The price is a gap that every loop over groups must know of. |
| In which order? | As the nodes are listed; by name | By name. Groups are restored by number, so a backup then fits however the new nodes are listed. |
| How are shared groups spread? | A planner of their own; the rack rules, with a site as a rack | The rack rules. They ignore the real racks, which matters little with one replica at a site. |
| How does a group learn what it owns? | A log entry; a row that each replica seeds from the founding table | The row. The table is fixed, so all replicas seed the same, and a stored row outranks the node's. A split will need the entry, to change that row. |
| What does an earlier Java client get for one zone? | The shared group that it would hash to; the site's group under that number | The second. It then goes straight to the site's nodes, also during a cut. With several zones it goes by the shared groups' nodes, which pass its requests on. |
| `--replicas` by default | The most that the smallest site can hold; never below 3 | Never below 3. A site of one node is more often a misspelling than a wish for one copy. |
| `/ready` at a site that is cut off | 200 if the site's groups serve; unchanged | Unchanged, since it promises that every replica is ready. `/serving` is for balancers. |

## What testing found

- **The `viewq backup` of 0.2.0 copied only the shared groups, and exited with 0.** Nodes with sites now refuse a backup whose request does not say that it knows them.
- **Backups read the zone `any` for their barrier**, which all groups but one refused once they knew their zones. They now make a search, which names no zone.
- **A site that kept coming and going stopped every other site's requeues.** A sequencer holds requeues for 15 s after any neighbour has been away, and the shared groups make neighbours of
  all sites. A site's groups now go by the heartbeats of its own nodes (`SiteNodes`). Other nodes count as any that is no neighbour does, through their relay links.
- **A secure site that was recovered behind a cut refused every request, while `status` said that it served.** Its groups wait for the directory's revocations, which only `/ready` showed.
  Such replicas now count as not ready everywhere, and say why. To let them serve by their nodes' maps would give up a revocation that `revoke` had confirmed.
- The waits of holders were filed under the hash's group, so they would have held back the wrong group's requeues. That was found by reading, and goes by the table now.

## Measured

Three sites of three secure nodes, as processes on one machine, with 40 ms of round trip between sites. Six Python robots at each site could reach only their own site's nodes, and three more ran 0.2.0's client.
Head office enqueued into `wh02` from `wh01`. Packets between `wh02` and the others were dropped for 130 to 150 s, with a retry window of 20 s.
It ran twice, on 32 cores that other work kept at a load of 80 to 150, and then of 35 to 48. So only the comparison between rows means anything.

| p99 / longest wait (ms) | `wh02`, first run | `wh01`, first run | `wh02`, second run | `wh01`, second run |
|---|---|---|---|---|
| Before the cut | 43 / 76 | 37 / 82 | 39 / 77 | 45 / 98 |
| First 25 s of the cut | 39 / 72 | 39 / 63 | 26 / 42 | 26 / 52 |
| One node of `wh02` killed | 39 / 98 | 33 / 49 | 15 / 97 | 10 / 27 |
| All three restarted | 211 / 20,093 | 64 / 101 | 63 / 7,837 | 36 / 142 |
| The link returns | 80 / 143 | 58 / 139 | 41 / 167 | 35 / 101 |

The first run's restart of 20 s compares with 17 s for that cluster's first start. Each includes 2 s of waiting for the directory's revocations. The robots of 0.2.0 waited 22 and 13 s there.
No robot got an error in 330,000 operations, every count was right, and each of head office's 559 enqueues made one task.

A third run, at a load of 90 to 120, cut `wh02`'s link in each direction alone, lost 30% of its packets, and broke it for 2 s in every 3.5. No robot at any site waited over 120 ms or got an error, against 110 ms
before the first fault. A bulk load over a narrow link has not been tried.

A fourth run had nine nodes without TLS, the same 40 ms, a retry window of 15 s, four robots at each site, and a load of 31 to 35. The cut lasted about 40 s.

| p99 / longest wait (ms) | `wh02` | `wh01` | `wh03` |
|---|---|---|---|
| Before the cut | 9 / 14 | 9 / 19 | 9 / 23 |
| First 20 s of the cut | 10 / 21 | 9 / 23 | 9 / 28 |
| The busiest node of `wh02` killed | 10 / 17 | 9 / 22 | 9 / 16 |
| All three restarted | 21 / 5,006 | 14 / 27 | 14 / 30 |
| The link returns | 14 / 50 | 11 / 28 | 12 / 19 |

There was no error in 84,000 operations, and head office's 733 enqueues made 733 tasks and events. In the last two rows the other sites' p99 is 1.2 to 1.6 times the usual.
They share their cores with three starting JVMs there, so only separate machines can say whether anything crosses the link.

## Two couplings that were mended later

- **`BulkPace` paused a node's large enqueues while any neighbour was behind**, and the shared groups make neighbours of all sites. To ignore other sites altogether would leave the shared groups' loads unpaced.
  So a node now keeps two flags, and a site's groups go by their own site's.
- **`revoke` took 32 to 50 s to name a site that was cut off.** The command excuses one timeout of 5 s for each silent node, since that says nothing of the directory. Once the directory has answered, it excuses none.

## What remains

- Moves of zones, for which there is a [design](splits.md). Sites can be [added](adding-a-site.md), which also replaced the table in `OwnedZones`.
- `viewq faults` checks a running cluster with sites, but its own temporary cluster has none, and it cannot follow a site that is added during the run.
- A restore cannot replace one site, and a backup needs all of them.
