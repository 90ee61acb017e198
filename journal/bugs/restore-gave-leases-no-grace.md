# A restored group ended leases in its first 30 seconds

Topic: Backups, founding and recovery

Found by a model checking records of clients' requests across restores.

**How it showed.** A robot held an order with a lease of 15 s, in a queue that requeues. After a restore and `resume`, a second robot got the order and its lock 19.5 s after the nodes had started. A restart would have given the first robot 30 s to come back.

**Cause.** The grace follows a view that records an outage. A restored group is founded, and that view records none.

**Fix.** A group that is founded with running timers takes that for the end of an outage. The sequencer puts the grace into its timer messages, as after a stall, so no entry changes its meaning, and a backup of any release gets it.
To write the grace into the restored state would not do: the group's clock runs while it waits for its last founder.

The same model suspected a second case. A recovered group refuses its clients until it has reached the directory, while its grace ran from the recovery. That wait now counts as part of the outage.

**Cost.** A task that was held in the backup turns overdue up to 30 s later.

**What no fix can do.** A lease that was lengthened after the backup ends by the backup's terms, since nothing in the new cluster knows of the renewal. That is one reason why a restore pauses all queues.

**Test.** `TimerMessagesTest.theLeasesWithWhichARestoredGroupIsFoundedGetTheGrace` and `OwnedZonesTest.aRecoveredGroupsLeasesGetTheirGraceFromWhenItHearsFromTheDirectory`.
