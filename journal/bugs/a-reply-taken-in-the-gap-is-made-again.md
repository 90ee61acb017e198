# A reply that was taken in a promotion's gap is made again

Topic: Backups, founding and recovery

Found by a model that compared both sides of a promotion after the manual's steps. **It is open.**

**The steps that show it.**

1. Enqueue a task with `reply_to`, and let the standby catch up.
2. Cut the site off. Complete the task there, and have the producer claim and complete the reply.
3. Promote the standby, fence the old nodes, and run `standby gap`. The task has `conflict=completed`, and the reply no conflict.
4. Complete the task, as the manual says. That makes a second reply, with another id.

The producer hears twice, where the API promises once.

**Cause.** `GapList` leaves out a reply that is still unfinished there, by the task that its payload names. A finished one has no payload, and no verb completes a task without its reply.

**Why it is open.** `gap` could pair the reply's events with the completion by their position. But the new reply is made after the resume, so the producer could take it before an operator had cancelled it. A sound fix needs a completion that makes no reply, which changes the log's entries. None was tried.

**Test.** `GapTest.aReplyThatTheProducerHasTakenInTheGapIsMadeAgain`, marked `@KnownIssue`.
