# A node deleted its fork of a split's child

Topic: Moves

Found by the simulator's seeds with standbys, in 5 of 301. It needs no standby.

**How it showed.** A node joined a group while a split of it was prepared. It forked the child, and deleted that fork at once.

**Cause.** An undecided split reserves a placement for its child, with the parent's nodes of that time. The node's map did not have the decision yet, so it found itself without a seat in the child.

**Fix.** A stored child is neither started nor deleted until the map has the decision.

**Test.** `SplitBesideAMoveScenariosTest`, and the planted bug `fork-departs-on-a-reserved-placement`.
