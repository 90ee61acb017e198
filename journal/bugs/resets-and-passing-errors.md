# A reset on a new peer connection halted the node

Topic: Slow nodes and links

Found by a model testing replication, behind a firewall that reset some packets. The rest was found by reading the code.

**How it showed.** A lifeline was reset between its hello and the answer, and the node halted with a `ChannelException`.

**Cause.** Whatever a task on a node's loop throws is taken for a bug. Writing the answer closed the channel, which was handed on all the
same, and setting an option on it threw. Other passing troubles reached the same rule.

| trouble | now |
|---|---|
| A reset that shows when the hello is answered | The connection is not handed on. An option that cannot be set is passed over. |
| No thread for a lifeline | The node goes without it. It resets the connection, since the peer would take an orderly close for a death. |
| No thread for a look-up | It counts as a look-up that failed, and the known addresses are used. |
| No thread for the log, the store, the clients or a future's timeout | These were made at their first use. They are now made at the start. |
| Any error while the map is saved | It is logged, and tried again. The node goes on with the map that it saved before. |

The opposite fault was in `Register.save`, where a future swallowed a failed flush of the directory's state. That now stops the node.

**Cost.** A few idle threads exist sooner.

**Tests.** In `LifelinesTest`, `aResetBetweenTheHelloAndItsAnswerDoesNoHarm` and `aLifelineThatGetsNoThreadIsResetSoThatItShowsNoDeath`.
`AddressBookTest.aLookUpThatGetsNoThreadFailsAndIsTriedAgain`, `MapCacheTest.anErrorOnlyDelaysTheSaving` and `RegisterTest`. The early starts are shown by
`ThreadsTest`, `IoThreadsTest`, `NodeTest.theTimerOfDeadlinesHasItsThreadBeforeTheFirstRequest` and `NodeStartTest.theTimerOfFuturesHasItsThreadBeforeTheNodeStarts`.
