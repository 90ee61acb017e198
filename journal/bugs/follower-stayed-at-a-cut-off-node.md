# A follower stayed at a cut-off node

Topic: Feeds and searches

Found by a model testing feeds.

A Java client that only followed the feed of all zones got no event for five minutes, while its node was cut off and the other two served.

The node sat out each wait of 50 s though no group answered. The client then began to dial other nodes, but sent its next read at once on the only connection that it had, and the new ones were closed as unused.

A wait now ends once a group has been unavailable for five seconds, and the read after such a page waits for one of the new connections. While a site is down, a waiting reader therefore gets a page every five seconds.

Tests: `ClusterFeedTest.aWaitEndsOnceAGroupHasLongBeenUnavailable` and `EventFeedTest.aReaderLeavesANodeThatReachesNoGroup`.
