# Adding a site to a running cluster

Topic: The cluster

## Problem

Sites were fixed at `init`, so a company had to list every warehouse on the first day, and a cluster of an earlier release could never have one.
A new site takes its zones from groups that serve. If both sides own a zone for even a moment, a task or a lock in it can have two holders.

## Design

| step | who | where |
|---|---|---|
| 1. Read from each former owner, and refuse if one is silent | The node that takes the command | `NodeAdministration` |
| 2. Record the nodes and a *planned* site, which has no groups and routes nothing | The directory | `NewSites`, `PlannedSite` |
| 3. Log one entry. Applying it keeps the zones with a queue, kept events or a live session, and gives up the rest | Each former owner's sequencer | `ZoneFollower`, `OwnedZones`, `ZoneSet` |
| 4. Report the kept zones, until the map shows them | The same | `Change.Ceded` |
| 5. Once all have reported and the nodes have started, append the site and its groups | The directory | `NewSites.advance` |
| 6. Found the groups, under the same guards as the first ones | The new nodes | `FoundingGuard` |

No step belongs to the command. Each is derived from the map and the groups' state, so whoever is running goes on after any crash.
Between steps 3 and 6 the zones have no owner and no state, and get `no_quorum`. A node whose map is behind is refused by the former owner, and `Rerouter` then waits 300 ms for a newer map.

## Choices

| question | options | choice |
|---|---|---|
| When does the site get its groups? | At once, with their founding held back; at step 5 | Step 5. Until then `status`, `backup`, `revoke` and clients see no group that cannot answer. A wrong address can be replaced, which an unfounded group would forbid, and a misspelt site can be called off. |
| What does a group store? | The whole `ZoneTable`, as before; its site, its index in it, and names | Names. A restored cluster numbers sites by name and an old one as they came, and no owner knows the numbers at step 3. |
| Where does a replica without the row get it? | From the newest table, as before; from what its group was founded with | The second (`ZoneSets.first`). With the first, a blank replica that replays the log refuses entries that the others applied. |
| What counts as state? | Any stored row; queues and unexpired sessions | The second. Replicas sweep expired sessions at different times, so rows would give each its own list. |
| How does a recovered group learn what it gave up? | From its node's map; from the directory, for all zones; from the directory, for zones without queues | The second. The node's map may be as old as its disk. The last was built first, to spare a cut-off site, and was wrong: a zone that had queues on an old disk may since have fallen idle and left, and then had two owners (`IdleZoneTest`). That disk equals one of a group that gave nothing up, so all recovered groups wait, once. Restarts and failovers need no directory. `OwnedZonesTest` and `SiteScenariosTest` demanded that a zone with queues be served at once; they now demand the refusal, and service after the answer. |
| How does a group know which zones still have events? | Read all events; index each event by zone; note a zone when one of its queues is forgotten | The last (`FormerZones`), which costs a busy queue nothing. At first only queues and sessions counted, and with `keep_events` over a day a zone's feed lost its events to the new site. Replicas may differ in `keep_events`, so each timer message says where the sequencer's events begin, and that drops the notes. A zone is thus kept for up to `keep_finished` longer than its events. |
| Do the shared groups of a cluster without sites spread to its first site? | Yes, as a second rack; no | No. They hold the first warehouse's zones. With two places, half of them would have their majority across the uplink. |
| How does a zone's event cursor cross over? | As it is; with the length of its group's site name | With the length. Both groups number events from the same start and have the same mark, so an old cursor would silently skip the new group's first events. A zone only ever passes to a site with a longer name. |
| How does a restored cluster's map learn the kept zones? | From `node.toml`; from the groups' reports | The reports of step 4, which need no new file. |
| Is the directory's number a field of the map? | A field; derived from the first site | Still derived, since maps of earlier releases lack the field and the rule holds for added sites too. |

## What testing found

- A node that was asked for part of a search or feed in a group that its map lacked answered from group 0. With fixed groups that could not happen. It now declines. This was found by reading.
- The manifest counted a planned site's nodes as having no site, and so printed options with which no cluster could be made.
- Of the first 1,060 seeds with sites, two failed, and neither over ownership. In one, the lease checker did not yet know completions of many tasks; the same run passes the mended checker.
  In the other, a sequencer with a slow apply thread never caught up, and so sent no timer message, while the followers kept multicasting. An `update` stayed undecided for 120 s.
- Six planted bugs are caught: five by `OwnerChecker`, and one by a scenario's assertion.

On real processes, three nodes of 0.2.0 were upgraded and gained a site of three. The command took 2.6 s and kept the one zone in use. An enqueue of 0.2.0's command line that began before the site's nodes had started made one task.
`viewq faults` then found no violation in 19,384 exchanges, while one node on each side and then the whole site were killed. With all the site's disks deleted, its zones got 503 until `viewq recover --start-empty`.

## Limits

- A directory that is recovered while no node with the newer map can reach it forgets the site. The site's nodes then keep their own map and log an error. Nothing can merge the two afterwards.
- A node whose map is behind searches only the former owners for the site's prefix.

### Why the first stays open

| limit | option | why not |
|---|---|---|
| A forgotten site (`NewSitesTest`, on maps alone) | Have the recovery wait for every node | The old map names none of the site's nodes, so all the nodes that it knows can have answered. It is among the [assumptions](../../docs/reference/guarantees.md#about-operators). |
