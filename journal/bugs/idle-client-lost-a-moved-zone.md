# An idle Java client loses a zone whose former nodes have all gone

Topic: The Java client

Found by a model checking clients' records against the promises.

**How it showed.** A client was given an address of one site, and went idle. Its zone moved to another site, and the first site's nodes were killed within 10 s. In three runs of four, its next enqueue ended unapplied, with an unknown outcome.
The Python clients, which ask for the map every 2 s, failed so once, when the kill came at once.

**Cause,** by the code. A `Route` dials only its group's last known replicas and the given addresses, never the map's other nodes.

**Fix,** in 0.6.0. A client that is not served [asks those for the map](../decisions/clients-and-moved-sites.md#asking-elsewhere). That is paced, or a site's outage would send its whole fleet's handshakes over the uplink.

**Test.** `FailoverTest.theMapsOtherNodesAreAskedOnceAllThatItHasUsedAreGone`.
