# A node took a revoked token while its neighbour was still getting the map

Topic: Tokens and certificates

Found by a model testing [the earlier fix](revoked-token-behind-a-slow-link.md).

**How it showed.** The three nodes of a group missed a revocation, and started behind a link of 300 kbit/s to the rest. One gave the revoked robot 103 tasks.

**Cause.** Its parent had heard of the newer map and waited for it, but told others only of the map that it held. The node met only stale nodes, and went by their map after 2 s.

**Fix.** A node passes word of an awaited map to all that it is linked to, and they wait too and pass it on. The word [lapses](wait-for-a-map-that-nobody-has.md) unless a link is bringing the map.

**Cost.** Such nodes take no token until the map has crossed the slow link. Directory links have a new kind of frame, within version 4 of the peer protocol.

**Test.** `AnnouncedMapTest`. It used to demand that the neighbour take tokens.
