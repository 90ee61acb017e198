# A node behind a slow link took a revoked token

Topic: Tokens and certificates

Suspected by a model reading the code, and then shown on real nodes.

**How it showed.** A node was down while 19,000 tokens were revoked, and started behind a link of 300 kbit/s. A revoked robot got 27 tasks through it,
and the map had not arrived after a minute.

**Cause.** The node gave the newer map [2 s](stale-nodes-vouched-for-each-other.md) once a group had answered, even if a peer had already said that it had one.
And no transfer of the map could last: a visit ended after 2 s, and the link towards the directory was dropped whenever a proposal went unanswered for 3 s.

**Fix.** A node that has heard of a newer map takes no token until it has that, or one as new as the directory's. A link on which a newer map is on its way
stays open, unless it falls silent, and the node asks for no further copies meanwhile. In the same run no revoked request was served, and the map arrived after about 33 s.

**Cost.** If the directory is down, and the only node with a newer map dies between announcing and sending it, the starting node waited for either, until [that wait got an end](wait-for-a-map-that-nobody-has.md).

**Test.** `AnnouncedMapTest` shows the waiting. That a long transfer now ends was checked only on real nodes, behind a shaped link.
