# The Python client followed the map into another cluster

Topic: The Python client

Found by a model testing the clients on real processes.

**How it showed.** A client was given a forwarded port to one cluster, whose own addresses led, on the client's machine, to another. It was
told that a held lock was free.

**Cause.** Learned addresses went first, and nothing checked whose nodes they were.

**Fix.** Every HTTP answer names its cluster in `Viewq-Map`. A learned address gets that id as `Viewq-Cluster`, and an answer from it
without the id counts as no answer. A given address may still lead to any cluster, as it must after a restore.

**Cost.** About 30 bytes in each answer. Nodes of earlier releases send no such header, so their addresses are taken unchecked.

**Test.** `DiscoveryTest.test_addresses_in_the_map_that_lead_elsewhere_are_passed_over`,
`HttpTransportTest.everyAnswerNamesTheClusterAndTheVersionOfItsMap`.
