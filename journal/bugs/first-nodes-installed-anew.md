# First nodes that were installed anew founded a second cluster

Topic: Backups, founding and recovery

Known from the design of [founding](../decisions/founding.md), and long thought to have no fix.

**How it showed.** A cluster has moved off its first nodes. Those are installed again from the files that `init` wrote, on empty
disks. They found an empty cluster with the same identity, which any device that still lists them will use.

**Cause.** They know only each other's addresses, and the living cluster had forgotten theirs.

**Fix.** The call must come from the other side.

- `cluster add` and `replace` write one founder of the directory, with its first address, into each new `node.toml`. They ask a running
  node, whose own settings name or imply it, so it is handed down after the map has forgotten the node.
- The five newest active nodes call there four times a second, unless they have a link to the member at that address (`Sentry`).
- A founder without a published map vetoes the founding once a node that its files do not list has called. One that is still in the map simply gets the map.
- The veto goes into `founded.toml`, so one call is enough for all later starts.
- A founding waits one second after the roll call, so that a call can arrive.

A model that tested the first form of this found two holes. The founder was read from the nodes' folders under `--cluster DIR`, so none was
recorded once those had been moved to their hosts. And the veto was kept in memory, so a restart forgot it.

The files of an earlier release need none of this: they [found nothing](wrong-path-after-an-upgrade.md).

| option | verdict |
|---|---|
| Keep the address in the map | Changes a format that the commands of earlier releases read. |
| Call all first nodes | A founding needs every founder, so one is enough. |
| Call every five seconds, as parents do | Each first start would have to wait that long. |

**What stays open.** No call arrives if those five nodes are down or cut off, or if the first nodes come back under other addresses. Nor does
one count if the caller's certificate is the site's own and lacks the `viewq:` name. Since then, [files found a cluster only for a day](../decisions/old-files-found-nothing.md),
and a machine that has not rebooted is stopped by its witness. [The rest](../decisions/assumptions-revisited.md) cannot be told from a first start.

**Cost.** A new cluster's first start takes a second longer. Five nodes dial a removed founder's address for as long as the cluster lives.

**Tests.** In `NodeTest`, `firstNodesThatAreInstalledAnewFoundNothingWhileTheClusterRunsElsewhere` and
`aFirstNodeThatWasInstalledAnewRemembersTheClustersCall`. `ChangingClusterTest.theFounderIsHandedDownThoughNoNodesFilesAreAtHand`. `OldFilesTest` has the later fixes, and the open part.
