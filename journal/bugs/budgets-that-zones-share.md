# One zone or stopped group used up what all share

Topic: Overload and memory

Found by models testing overload; the claims after a restart by an earlier load test, and the room for reads by reading the code.

| how it showed | cause | fix | test |
|---|---|---|---|
| One zone's 9,000 long polls got every other zone's refused | Their room was first come, first served | A zone holds at most seven times what is free (`WaitingRoom`) | `SharedByZonesTest.anotherZonesClaimCanStillWait` |
| Listings of 40,000 queues starved other zones' reads, and a healthy group said `no_quorum` | Reads were answered in order, and all overdue ones got that error | Each zone's reads of each kind take turns, by the size of their answers, and rest for 20 ms after a slow one. One that had its quorum gets `overloaded` | `SharedByZonesTest.slowReadsTakeTurnsWithAnotherZonesAndTheirExcessIsOverload` |
| One zone could take all the room for reads | The same | A zone with 64 under way leaves the last eighth | `SharedByZonesTest.anotherZonesReadIsStillAdmitted` |
| Three batches in groups without a majority got all large enqueues on that node refused | They are really held, and filled the share | While nobody waits for what fills it, a group that holds none may take one, one at a time for the node, up to twice the share | `LargeCallsTest.whatIsStuckWithoutAQuorumLeavesRoomForOneLargeRequestAtATime` |
| One large task, long gone, made all claims that named its queue count as large | The largest size of any named queue was multiplied by the tasks of all | The guess is summed queue by queue. Retries have a guess of their own, which any small answer lowers | `LargeCallsTest.aLargeTaskThatHasLeftOneQueueMakesNoClaimOnAnotherLarge` |
| 200 claims of 4 MiB just after a restart got a node suspected | A queue that the process had seen no task enter counted as one of tiny tasks | Its first task is looked at, once | `LargeCallsTest.aClaimIsLargeAlsoIfItsTasksAreOlderThanTheProcess` |

Taking an unseen queue's tasks for the largest possible was rejected: after a failover it would let a node send only a few claims at a time,
until each queue had answered once.

## Cost

A run of very large listings is slower, by their rests. One zone alone gets seven eighths of a node's room for waiting claims. Large requests can take twice their share while groups are stopped.
