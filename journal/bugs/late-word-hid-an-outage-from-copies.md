# A flush lost seven seconds, and a copy outlived its 504

Topic: Leases, sessions and time

**Found** by seed 2041140640 of the simulator, at 6c8d90ef. A claim got its place in the order 7.5 s after it had arrived, where 4 s are promised. It was applied once.

**Cause.** In a group of three, the sequencer was cut off with the claim in flight. Its successor took over and rebooted. The third replica was paused for 7 s before it read the successor's first message, and set its clock by that.
The next flush adopted that replica's log, and with it the only clock of that epoch. `Downtime` passes over the first sequencer's better clock, since that could cut a newer retry window short.
So elapsed time lost the whole outage. The copy was sent again with a deadline by the old clock, and was judged by the new one.

**Fix.** A sender sees how far its clock is set back. Before the `Outbox` sends anything in the new epoch, it has the application *backdate* each of its messages by that much.
That covers writes, openings and the directory's offers, however the time was lost. A copy with time left is applied as before, and one that expires while its caller waits is sent afresh.

A bundle keeps its number. So if a later flush brings back its first form, which had its place in time, it is still delivered only once. No entry has a new form or meaning, so no level is needed.

| other way | why not |
|---|---|
| Count the older epoch's clock | A retry could be refused within its window |
| Let a view that records an outage end all earlier copies | It changes what entries do, and misses a loss that is too short to count as an outage |
| Have a sender void only its expired copies | One with a moment left would still gain all the lost time |

**Cost.** When its clock goes back by over 50 ms, a replica copies its outbox once. If only its own first word was late, its copies expire that much too soon.

**What stays.** The apply thread learns of the new clock a moment after the replica's thread. A copy that it dates by the old one, and hands over after the replica has joined the new epoch, is not backdated.
To be applied late, that copy must also be held up for seconds.

**Tests.** `LostTimeScenariosTest`, the seed in `SeedsTest`, `StewardTest.norIfAFlushHasLostTheTimeForWhichItWaited` and three in `LogMessageTest`.
