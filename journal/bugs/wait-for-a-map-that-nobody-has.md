# A starting node waited without end for a map that no running node had

Topic: Tokens and certificates

Found by a model testing [the wait for a newer map](revoked-token-behind-a-slow-link.md).

**How it showed.** The directory was down, and the only node with a newer map lost power while sending it. After 84 s a node of a serving group still refused every token.

**Cause.** A node never forgot the newest version that it had heard of.

**Fix.** Word of a newer map lasts 20 s, which outlives a link that breaks and is made again. Only a link that is bringing the map renews it. It is
[passed on](revoked-token-behind-a-stale-neighbour.md) with the time that it has left, so nodes cannot keep it alive among themselves.

**Cost.** After that the node goes by the map that it has, like any that reaches no node with the revocation. The README has that among the known issues.

**Tests.** `AnnouncedMapTest` and `AwaitedMapTest`.
