# Replicated jobs, and forgotten queues

Topic: Tasks and storage

**The problem.** One entry may do only bounded work. So far, work that did not fit was *deferred*: the caller's replica sent it again. That stops when the caller goes, which a half-done recall must not.

| option | verdict |
|---|---|
| The caller's replica sends each next step | It dies with the caller. |
| Every entry does a little of each job | A quiet group would never end one, and each claim would pay. |
| A new kind of message | It would need all that the timer message has: one in flight, a rest for slower replicas, and a pace for a full disk. |
| **The timer message takes the steps** | Chosen. A job makes the timer due, so any sequencer carries it on. |

A job is a row with a cursor, which is a rank because replicas' runs and pages differ. Jobs take turns, so a long one delays a short one by one message. Only the chosen option was built.

## An operation that is a job

The session table, not the board, records that an ID is running. So every path that judges an ID sees it, and a restore, which drops sessions, leaves a job that ends without a result. It is looked at before the floor and before
supersession: with a short retry window, a later operation's result can expire while the job runs, and the retry would have been told `operation_expired`.

A waiting call is parked at its replica. Deferring it again and again would have filled the log, and marked its first answer as a replay. A timer message ends one operation at most, since no two writes may share a position.

## Waiting calls kept a lagging sequencer behind

In one simulated run, an `update` with `where` stayed undecided for 120 s. The sequencer applied about 23 entries a second, lagged by 2 s, and so did not serve and sent no timer message. Both followers held deferred calls.
A deferred call rests as long as its entry took, which was next to nothing there, so their copies came as fast as the sequencer applied them. It never caught up.

Now, once calls have been deferred for 500 ms while a timer message is due, a replica sends them only every 250 ms until one comes. That is the longest rest there was before, so no single pause grows.
With an entry ordered each millisecond, `RunningOperationsTest` counted 1,000 copies a second before, and allows 4. On the failing build, the seed with only this change has the same trace up to 60.1 s. The sequencer sends again within 4 s, and the run passes.

Two options were not built. A lagging sequencer could send timer messages, but it would judge gaps and leases by an old state. Calls could be sent only after a timer message, but a deferred holder keeps its lease by its copies.
New requests that outrun the sequencer for good would still keep it from sending timer messages. That overload was not tested.

## Forgotten queues

After 51,000 reply queues, a zone could not be listed. A busy queue runs empty after every task, so an index of empty queues would cost each task two changes. Instead a queue has at most one alarm, which a new task leaves alone.
An alarm that comes early is set again. Tags use the same alarms.

Earlier releases left idle queues without alarms. They cannot be found as a store opens, since replicas open at different checkpoints and would then forget them at different positions. So the first operation of the new log version starts a job.

## Each queue's oldest wait

A zone's list had it for only 1,000 queues, since each takes the read of a task. Keeping it in the queue's row would cost every claim. So the counts are read at one position, and the missing waits in later turns, 100 queues at a time.
Times decide nothing, so they may be a moment newer. A list that would miss its deadline still goes without the last of them; how many queues that takes was not measured.
