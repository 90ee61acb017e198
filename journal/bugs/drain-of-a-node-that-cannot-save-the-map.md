# Draining a node that could not save the map made another refuse its zones

Topic: Moves

Found by a model testing [an earlier fix](empty-start-from-a-map-without-moves.md).

**How it showed.** With one replica, a node whose own directory was read-only or full was drained. From then on the node that was to take its groups answered 503
for all of them, also for those that were not moving. `undrain` did not end it.

**Cause.** A node links to its neighbours in the map that it has saved, and this one held the new map back. The other had saved it, took the node for a neighbour,
and suspected it for want of a link. No request is passed to a suspected node. Any failure to save the map did the same, at either end of a move.

**Fix.** A node also links to its neighbours in a newer map that it has not saved. A link commits it to nothing, and its replicas still follow only the saved map.
So the moves wait until the node can write, and all zones are served meanwhile.

**Cost.** None.

**Test.** `UnsavedMapTest`.
