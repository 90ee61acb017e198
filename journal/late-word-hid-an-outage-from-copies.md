# A flush lost seven seconds, and a copy outlived its 504

**Found** by seed 2041140640 of the simulator, at 6c8d90ef. A claim got its place in the order 7.5 s after it had arrived, where 4 s are promised. It was applied once. **It stays open**, and no fix has been tried.

**Cause.** In a group of three, the sequencer was cut off with the claim in flight. Its successor took over and rebooted. The third replica was paused for 7 s before it read the successor's first message, and set its clock by that.
The next flush adopted that replica's log, and with it the only clock of that epoch. `Downtime` passes over the first sequencer's better clock, since that could cut a newer retry window short.
So elapsed time lost the whole outage, and the claim's copy, which was sent again, had not expired.

| option | what speaks against it |
|---|---|
| Count the older epoch's clock | A retry could be refused within its window |
| Let a view that records an outage end all copies that were asked before it | It changes what entries do, and must spare claims that still wait |
| Have a sender void its expired copies before it sends them again | The group's outbox knows nothing of expiry |

**Test.** `LostTimeScenariosTest` is expected to fail.
