# Bounded entries

Topic: Tasks and storage

## The problem

One legal claim killed every replica, and killed each again at every restart, since the entry was in the log. With 12,000 held
locks that each had a task in 40 queues, a claim on the last 32 queues had to park 384,000 lanes in one step, and all that it
touched stayed in the heap until the step ended. A claim behind 250,000 notices that had come due did the same.

Reading every verb, timer and read for loops whose length depends on the state found these too:

| where | grows with |
|---|---|
| Freeing a lock: `complete`, `requeue`, `release`, a lapsed lease | The queues in which it is parked |
| Making up an id | The run of coming ids that copied tasks have taken |
| One entry of 2,000 small claims | 4 MiB of payload each |
| One entry of retries, `resolve`s or openings, on its sender | Up to 16 MiB of answer each |

Lists of a worker's tasks and of a zone's queues already had limits, and the rest is a few descents of an index.

No layout makes the first go away. Taking a lock hides a task in each of its queues, and a claim asks each of its queues for
the first task that is not hidden. Either the taking or the asking must sometimes touch many.

## Options

| option | verdict |
|---|---|
| Stop early, and answer with what was found | It answers "empty" wrongly, or skips an urgent task. |
| Record the claim in the state, take its tasks over several entries, and answer at the last | A claim of several tasks shows its first ones before its own position. Another claim in between gets a larger token at an earlier position. Not built. |
| The same, and hold back the zone's other operations meanwhile | Right, but the zone stops for as long as the claim takes, which was 5 to 20 s below. Not built. |
| **Tidy first, and apply in one entry** | Chosen. |

Parking a lane and renewing an offer change nothing that a client can see. So a claim first walks its way and only tidies. If the
entry's budget runs out, the operation is still undecided, exactly like a waiting claim's probe that found nothing, and its
replica sends it again. The tidying stays done, so a retry on any other replica goes on from there. No table of operations under
way is needed, and `resolve`, supersession, the retry window and a session's order keep their rules unchanged. An operation that
really changes many tasks, such as a cancellation by tag, cannot work this way, and will need that table.

Freeing a lock cannot be prepared in the same way. Reopening its lanes while it is held wakes the waiting claims, which park them
again for ever. So the lock is freed at once and noted as reopening. Timer messages finish that, and a claim reopens its own
queues' lanes, so that it never misses the task.

The budget counts lanes, offers and payload, never misses of the cache, because every replica must defer the same claims.
For the same reason entries of version 3 must leave the very lanes parked that 0.1.0 left. On 900,000 random operations with
up to 43 queues and 30 locks, this build and 0.1.0 wrote identical results, index pages, and rows of queues and locks.

## Measured

Three nodes with 600 MiB heaps, one run each, on a 32-core machine with a load average of about 40. A bystander polls another zone of the same group
on another node.

| 384,000 lanes | the claim, s | the bystander's longest wait, ms |
|---|---|---|
| 0.1.0 | All nodes die | |
| Deferred, and sent again at once | 22.9 | 1,822 |
| With a rest between entries, and a held lock parked in all the claim's queues when it is first met | 4.8 | 210 |

The second row was a wrong guess: that short entries are enough. The sender ran at full speed, and the bystander's replica was a
little slower, so it fell behind for 20 s. Nothing told the sender, as every window counts bytes and these entries have 400.
Waiting for the slowest replica would let one slow node stall the group, so deferred work gets half of the time instead. The
last two changes were measured only together. The shapes below have one queue, and so show the rest alone.

| shape | the operation, s | the bystander's longest wait, ms |
|---|---|---|
| 250,000 notices due | 20.0 | 210 |
| 100,000 held locks in one queue | 8.1 | 210 |
| Completing a task whose lock is parked in 60,000 queues | under 0.1 | 97 |

## What a review found

The first version was wrong in a way that its tests did not reach. A later test on real processes killed all three replicas again
with one claim: `max` 1,000 over 32 queues that shared 999 locks, with ids of 200 bytes. A claim was allowed to park the lanes of the locks that it took
itself, since the request bounds their number. But that bound is 32,000, and each lane rewrote a page of its own.

| finding | change |
|---|---|
| A claim read and parked 32 lanes for each lock that it took | The search notes a lock's other offers while its page is at hand, and passes them unread. The claim then takes just what was found, and parks nothing on its way. |
| Eight lanes for each lock are 8,000 for one claim | The entry has a limit on those too. |
| Claims by task, and repeated ids, were never deferred | Any write can be. Work is counted for each zone, or one zone would have the others deferred. |
| A repeated id read its finished task's result, 256 MiB for one enqueue | A large result has a row of its own. |
| 3,000 claims stuck in one queue took a lane each in every entry | Only the first of them tries. |
| A woken claim that was deferred kept its task from the next in line | It gives up its turn. |
| 100,000 lapsed leases left followers seconds behind | Timer messages rest too, after the first second. |

That test's worst claim now takes 2.0 s in one entry, with 2.6 million tasks and a load average of 25, and its group waits that long. No node dies and no view changes.

One finding was left, and is [mended since](../bugs/deferred-holder-loses-its-lease.md). A completion with `next` is deferred whole, so in a queue that requeues, its lease can lapse meanwhile. Any other delay does the
same, and extending the lease would be an effect of an operation that may yet be aborted.
