# Who may found a group

Topic: The cluster

## Problem

A full roster of empty disks founded a group. That lost data in two ways, and each has a test that failed before.

- A group was drained off n1 to n3. Those restarted on empty disks with their old `node.toml`, and served it empty
  until the map reached them (`NodeTest`).
- A restore skipped the only host of a group. That group started empty, and `viewq status` said that all was well (`BackupTest`).

## The word that a group is new

These were weighed by argument. The chosen ones were built.

| option | verdict |
|---|---|
| Wait a few seconds for a map | Slows every first start, and a partition outlasts any wait. |
| An operator's command founds the cluster, once | Closes the hole entirely, but a cluster is meant to serve once its nodes are started. |
| Data groups wait for a map that the directory has published | Chosen, but not enough: in the test the directory had begun on the same three nodes. |
| Found the directory on five nodes, whatever `replicas` is | The planner and the moves assume one size for all groups, and the smallest cluster would grow. With five replicas it adds nothing. |
| A roll call of five more nodes before the directory is founded | Chosen. It uses the links that spread the map. |
| A roll call of all nodes | One dead machine in a thousand would hold up every group. |
| Mark drained nodes' `node.toml` in the site's directory | The copy that counts is on the host, which the command cannot reach. |

A replica that is
rebuilt from others' logs never meets the check, so it needs no directory.

The price is two foundings in a row at the first start. With five nodes and 64 groups, on 13 cores that other work kept
oversubscribed, the time from all nodes listening to all ready was 2.0, 0.8 and 0.8 s before, and 3.5, 2.5 and 4.2 s after, run alternately.

## When the roll call is not enough

Two ways remained. Grow from five nodes, drain those five and wipe them, and the whole roll call is empty. And a wiped founder
believed any published map, even one from before the move. Cut off, such nodes see exactly what they saw at their first start,
so no protocol can help: something must outlive the data directory.

| option | verdict |
|---|---|
| `init` formats the data directories, as TigerBeetle's `format` does | The data may be anywhere, and an empty directory must work. |
| A permit in the node's directory, deleted at the first change | A group whose last node starts late could then never be founded. |
| A permit that expires | It rests on wall clocks, and a cluster can grow within the hour. |
| Ask the directory with a barrier | Cures only the stale map, and a group may have moved and not yet reported it. |
| The map marks founded groups, moves wait for the mark, and founders keep such a map beside `node.toml` | Chosen. |

The sequencer that orders a group's first step is one of its founders, and has saved the mark outside its data by then.
It may be the only one, so every replica now has a veto, where before only the candidate checked. The mark also mends
a case that nobody had listed: a group that lost all its disks in a larger cluster used to start again, empty and silent.

A review with real processes broke the first version. A node was drained before its first start, so the command wrote
a map in which its group was still new. The group was founded and moved, the node was installed again from those files,
and it served the group empty without asking anybody. The command now writes only maps in which every group is marked,
and a node renews a file that lacks a mark.

The file is written only for a move. Written always, it would also catch a forgotten `--data` on every node, but all that an
unchanged cluster stores is meant to be in its data directories.

## The word that a cluster is restored

The directory's first map could record it, but only if a restored node is among those that the directory hears.
So `init --for-restore` writes it into every `node.toml`, and `restore` refuses any other cluster.

## A wrong data path

Writing the file only for a move was a mistake. Five nodes restarted without `--data` founded a second cluster, which gave a
held task to a second robot. Their blank starts also replaced the witnesses, so the real disks were set aside on their return,
and a second slip overwrote `set-aside/`. The options were weighed by argument, and the chosen ones built.

### Remembering the founding

| option | verdict |
|---|---|
| Write `cluster.map` whenever the map marks a group | A group serves before the directory hears of it, and for any time if the directory is down. |
| One flag for the node, set at its first start | An interrupted first start could never be repeated, nor a skipped node restored. |
| The sequencer records it before it orders the founding view | If that view is then lost, the record forbids a group that never existed. |
| Each node lists the groups whose founding view is stable, before it delivers that view | Chosen. No answer can precede the record, and one node's record is a veto. |

A node whose directory is read-only could refuse to start, which stops a working cluster at its upgrade, or warn and go on,
which leaves the fault in place. It does neither: it serves what exists and begins no founding.

An upgrade is when a unit file gets rewritten, and 0.1.0 left no record. But it left a witness, which is shorter than the new
one. A node with no record, whose witness is of that kind and names another disk, vetoes every founding. Only an upgrade, a reboot
and a wrong path at the very first start, all together, go unnoticed.

### When the witness changes disks

| option | verdict |
|---|---|
| At the first admission, after which the real disk is set aside | Four nodes, three replicas, two on a wrong path: half the groups admit them while the others wait. Back on the right path, both set aside the disks that the waiting groups need. |
| Only when all groups have admitted the new disk | The real disk could return as a voter in a group where the new one has voted. |
| Another disk is always just unproven | Safe for the protocol, as after a reboot. But a directory left by an earlier second founding would serve again. |
| At the first admission; the real disk is unproven until all groups have admitted the new one, and set aside after | Chosen. |

The same rule covers a disk that is not mounted at boot. The empty directory is sworn to the cleared witness, but no group has
admitted it, so the real disk returns unproven.

With a wrong-path fault, 8 of the first 6,000 seeds failed, all with one message of `FlushChecker`. In the one that was traced, a node
had promised first from the wrong path and then from its real disk, and the checker remembered only the first answer. It now keeps both.

One of the next 6,000 waited for ever. Two nodes of three had slipped, and the third had ordered the admission of one wrong disk
before it missed the other node. That view never became stable, but a flush counts against the last roster, so the real disk had no
seat until it was admitted again. Only one view is unstable at a time, so a slip can cost one disk in this way, which a group survives.
The seed then wiped a second. The flush now counts such a disk: see groups-of-three-that-waited.md.

### What counts as damage

RocksDB calls a newer table format, and an unknown record in its manifest, corruption. It also opens only a few tables at first,
so such a table could be met later, and leave the `damaged` mark. Start-up now reads every table's footer, and the catalog through
a read-only open. The price is that a flipped bit in a footer's version is refused, where the node used to rebuild itself.

Missing permissions were suspected of the same, but were not at fault: on a table, the manifest, `CURRENT` and the directory, each
gave a plain I/O error, and the node set nothing aside.
