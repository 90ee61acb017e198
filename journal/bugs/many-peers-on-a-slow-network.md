# A busy node with many peers on a slow network kept losing its groups

Topic: Slow nodes and links

Suspected by a model reviewing [the exception for busy links](busy-link-taken-for-bad.md), and then shown on real nodes.

**How it showed.** Ten nodes with 30 groups could each send 14 Mbit/s. An import caused 45 failovers in 150 s.

**Cause.** "Busy" was judged link by link, and a node's uplink was shared by eight data links and by the requests that it passed on.
Also, the receiver's word travelled on the data link, and waited behind its own load.

**Fix.** A sequencer that sends 1 MiB a second to its peers together, on links of any kind, is busy in that direction, and likewise for what it receives (`Traffic`).
The counts and verdicts travel on the heartbeat links. An import of 80 MB then caused no failover in two runs; counting only the data links had left 24.
With five nodes at 20 Mbit/s, one of 40 MB caused none, where it had caused 10. Requests still time out meanwhile, and groups note outages.

**Cost.** Up to ten frames of nine bytes a second on each heartbeat link, and none while the nodes are idle. What a node sends to clients, or to nodes that are not its neighbours, is not counted.

**Tests.** `LinkWatchTest`, `TrafficTest` and `MeshTest.whatArrivesIsCountedForItsSenderWhateverTheLinkIsFor`.
