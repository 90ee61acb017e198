# Added nodes that all lost their data had no map

Found by reading the code.

**How it showed.** A node that was added later neither read nor wrote `cluster.map`. Once all first nodes had been replaced, the
data directories held the only copies of the map. If all were lost, no node knew of any group, so there was nothing for `viewq recover` to recover.
A first node's file was no better: it was written at the first move, and might name only nodes that had since gone.

**Fix.** Every node reads the file, and writes it again for each version of the map in which all moves are over.

**Cost.** One small write for each such version. A node that cannot write the file warns, and goes on.

**Test.** `MapCacheTest.anAddedNodeThatLostItsDataStartsFromWhereTheGroupsLastSettled`.
