# `cluster.map` was stale or unused, and a recovery emptied intact groups

Topic: Backups, founding and recovery

Found by reading the code, and by a model testing the operator's tools.

**How it showed.** In two ways.

- A first node wrote the file once, as its first move began. Later it lost its disk while the other node was off. `viewq recover` went by
  that file, and began groups again, empty, that had long since moved to the other node. Their real copies were then overwritten.
- An added node neither read nor wrote the file. Once all first nodes had gone, nodes that lost `data/map` knew of no group, and no command worked.

**Cause.** The file was meant only to forbid a founding. But a blank node also takes the groups' places from it.

**Fix.** Every node reads it, and writes it before it acts on any map in which nodes or groups differ. So it is as new as the map in the data directory.

**Cost.** Two more syncs for each such version. For a node that cannot write the file, see [read-only directories](read-only-node-directory.md).

**Tests.** In `MapCacheTest`, `aFirstNodeThatLostItsDataKnowsEveryMoveThatItActedOn` and `anAddedNodeThatLostItsDataStartsFromWhereTheGroupsLastSettled`.
