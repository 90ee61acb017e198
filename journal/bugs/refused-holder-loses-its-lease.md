# A holder that a full disk refused lost its task

Topic: Leases, sessions and time

The notices have since been [replaced](../decisions/holders-that-wait.md).

Suspected by a model reading the disk gate, and then shown on a real node.

**How it showed.** On a full disk, 20 robots with leases of 4 s each sent `complete` with `next` in time, and again every second. All got 429 until their leases had lapsed,
and then `stale_token`. Their finished tasks were ready for other robots.

**Cause.** A refused command leaves no trace in the log, so the timers did not know that the holder had asked. The same held for a completion with a large result,
for any holder's command once the last of the reserve was gone, and for one that waited for room in flight.

**Fix.** The replica that refuses or delays such a command logs a notice with the task and its token, if the task would be requeued within 7.5 s. It acts as
a [deferral](deferred-holder-loses-its-lease.md) does, and leaves the lease 10 s. The sender checks the session and the owner, and has one notice in flight for each claim.

| other way | why not |
|---|---|
| Complete without the `next` | Its empty list would say that the queue has no task. |
| Give all leases a grace | One robot that retries at a node with a full disk would stop every lease of the group. |

**Cost.** A message of the task's names and about 15 bytes, at most every 2.5 s for each such holder, on a disk that is short of space. If the holder gives up, its lease ends up to 10 s late.
The notice is a new form in version 5 of the operations.

**Test.** In `DiskGateTest`, `aHolderThatIsRefusedKeepsItsTaskForAsLongAsItTries` and the three after it. In the run above no robot lost its task.
