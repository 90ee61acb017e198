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

Only the candidate of a flush checks, since its own record of the lineup already counts in the rules. A replica that is
rebuilt from others' logs never meets the check, so it needs no directory.

The price is two foundings in a row at the first start. With five nodes and 64 groups, on 13 cores that other work kept
oversubscribed, the time from all nodes listening to all ready was 2.0, 0.8 and 0.8 s before, and 3.5, 2.5 and 4.2 s after, run alternately.

## The word that a cluster is restored

The directory's first map could record it, but only if a restored node is among those that the directory hears.
So `init --for-restore` writes it into every `node.toml`, and `restore` refuses any other cluster.
