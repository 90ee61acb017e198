# Who may found a group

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
