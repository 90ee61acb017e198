# Grants, fences and adoption

Topic: The cluster

A recovered directory can forget sites, moves and nodes. Release 0.4.0 skipped numbers and merged whatever maps returned, and a zone kept two owners for good when a number was given out twice all the same. Now a site or split is known by the version that granted it, and a node by its address. A node that runs an unknown grant answers no client until its history is adopted whole, or discarded.

## The problem

[Two recoveries from one map](../bugs/second-recovery-from-one-map.md) skip to the same numbers, and no choice of numbers closes that. It was known from maps alone, since the simulator had no directory.

So the simulator came first. The directory now takes its thread and its links from outside, and seeds run it with real hosts, on machines that can share a name. On the old rule, 400 seeds gave:

| failure | seeds |
|---|---|
| A zone has two owners after the reunion | 3 |
| A node takes a group's messages from a machine that is not the one its map names | 2 |
| The directory had no majority left after a merge | 1 |

The second was new: both recoveries had given out n1004, and no hello told the two apart. Those runs were weaker than they looked. The probes wrote to a site's zones before it was added, so the shared group kept them. They now begin once the site is open.

## The rule

- **Identity.** A map's version begins with the directory's era, and sites and splits have always stored the version that began them. So the grant needed no new field, and the rule holds at level 2.
- **Links.** The hello gains the era of the sender's map, and its address. Only directory links join two eras, and no report passes on them.
- **Fence.** A node that runs an unknown group or its parent, or that the map does not list, keeps its own map and refuses every request. It saves the map that fenced it.
- **Adoption** takes all of a history or none. It is refused if both sides have given out zones. That replaced the rules by which two orders of splits, rival sites and replaced sites were merged.
- **Discard** saves the unfinished tasks for `import`, and has the next start move the data aside.

| considered | why not |
|---|---|
| An operator's word for every adoption | A site that returns to a cluster in which nobody took its zones would stop for no reason. The directory adopts by itself if no recovered group can have served them |
| No operator's word, as in 0.4.0 | Disks that return after months would take the zones from the live owner, and hand out finished work again |
| Fence every node that knows of an unknown grant | Every site knows every other. One forgotten site would stop them all. Such a node follows the directory, and keeps the old map for `status` |
| Stop a fenced node's replicas | After a restart, the tasks in the log's tail would be missing from the files of a discard. So they go on among themselves. The price is that leases run out |
| The newest grant in the hello, in place of the era | Two histories can share their newest split and differ in an older one |
| A stamp on each node | It needs level 3, and says no more than the address. A node that has the same name and address in both is an old disk, which groups already judge |
| Rename the forgotten node | A name is in certificates, rosters and disks |

## What the seeds found in the first version

Of 300 seeds, 8 failed, and 3 of the next 600.

| what happened | now |
|---|---|
| A node followed the directory, and kept its link to a machine whose name had gone to another | A link looks at its hello again with each new map |
| After an adoption, an outranked replica served until the node had saved the map | A replica refuses requests as soon as any map shows a later era of its group |
| An adopted group served while the second owner had yet to log that it gives the zones up | The map lists its `second_owners`, and it waits until each has reported |
| A discard took a known group's majority. It had seemed to serve, on fenced nodes' votes | The check counts ready replicas |
| An adopted group had most of its seats on nodes that had been removed since, so it could not even be recovered | Those come back as draining |
| A forgotten group that had lost power and its majority saved no task of its log's tail | `discard` refuses, or needs `--without-last-tasks` |

The last two came once the seeds also restarted nodes and cut the power.
A wrong guess was that the hello alone keeps two histories apart. Links outlive the map under which they were made.

A model testing on real nodes then found that a recovery adopted whatever the maps under `--cluster` had, even a discarded site. Files are no word, so the word is now a change of its own (`MapChange.Adopt`).

## Beside 0.4.0

A node of 0.4.0 knows no fence, and does not compare addresses. So at level 2 it must always be adoptable: a recovery still skips numbers there, and no site or split begins until the level is raised. It shows its map by itself, and is adopted without a word, as before.

`viewq recover` raises the level, and a forgotten node of 0.4.0 was then refused at its hello, and served on. But that release halts when it is given a map of a later level. So its directory link is now let in, with a hello that understates the level, and for nothing else.

## Not closed

- **A forgotten site that is cut off serves on.** The nodes in reach are the same to the byte as those of a cluster that never had it. Its zones get a second owner only when an operator recovers a group, and `recover` says so first.
- **No number is skipped, and that has a price.** 0.4.0 took a site back after a later move or a new node. Now a move rules that out, and leaves only the discard. A new node with one of the site's names must be replaced first.
- **Nodes that have removed every node of the recovered directory never hear of it.** One seed in a thousand reached that. To believe a removed key would let it take any cluster over, and to believe the removal would let one stale disk stop the live cluster. `status` names such members, and the simulated operator stops them.
- A fence and a discard take a whole node. A known site that runs one forgotten group therefore waits with all its zones, and can only be adopted. So no group is made while such nodes are unheard, even if they have been replaced.
- A forgotten node outside a forgotten site cannot be adopted once its name has been given out. Its seats count as lost disks.
- At level 2, two recoveries from one map still give out the same names. Forgotten nodes of 0.4.0 then serve on until the new node is removed, or the level is raised.
- The marks on unheard nodes stay. They keep a history adoptable while a known node may bring it, and `revoke` needs them.
- The change removed less code than was hoped: the merge shrank, but the fence and its two commands are new.

**Tests.** `ForgottenScenariosTest` and the seeds from 3000000000 on, with seven planted bugs. `AdoptionTest` merges random histories, `TwoHistoriesTest` has the hellos, and `FencedNodesTest` the commands on real nodes.
Five stories of `ForgetfulDirectoryTest` went with the merging of replaced sites, or moved into the simulator.
