# A node on a wrong data path took the only copies of moving groups

Topic: Old, damaged and misplaced disks

Found by a model testing the operator's tools.

**How it showed.** With one replica, a node restarted without its disk during a drain. Its own groups waited, but it went on taking the
other node's, which that node deleted. Back on the right path those groups were gone.

**Cause.** Nothing held arrivals back at a node that knew that its data was missing.

**Fix.** A node starts no replica for a new seat while one of its present seats, in a founded group, has no data.

**Cost.** A wiped node takes new groups only once it has begun to hold its own again. A node with no seat [needed a rule of its own](drained-node-on-a-wrong-path.md).

**Test.** `NodeTest.aNodeOnAWrongPathTakesNoGroupsOnlyCopy`.
