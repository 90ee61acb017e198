# Coming due

Topic: Tasks and storage

## The problem

The API says that delays and leases end within a second of their time. A million delayed tasks that were due together took
10.5 to 12.4 s to become ready. Each was read from the store, left two indexes, joined a third and was written again, a thousand
for each timer message. Meanwhile claims got less urgent tasks, or none, and counts were stale.

## Options

| option | verdict |
|---|---|
| Larger runs, and cheaper steps | A read and a write of each row take several microseconds, so some count always misses the second. |
| Move tasks shortly before they are due | A claim must then pass over them, which is the design below with a timer added. |
| Store the tasks that are due together as a run, and merge runs at the head | A delay counts from its enqueue, so "together" is hundreds of different milliseconds, and may be a million. The work is for each run. Not built. |
| **Rank a task by when it will be ready, and let branches summarise** | Chosen. |

Claim order is now priority, the time of becoming ready, and ticket. A delayed task has its final place from the start. Each branch
of an index knows the earliest time below each child and how many entries are there, so one descent finds the first
ready task, and one counts those that are due. A timer message sets one number: the time up to which delays have ended.

That number is in the log's order, not read from a clock, so reads stay linearizable and replicas agree. A task that is ready at once
takes it as its time. That puts it behind all ended delays and ahead of the rest, which is the order that moving each task gave. The
reference model still moves each one, and agrees.

Leases that leave their tasks overdue end in the same way, with a time for each queue, since `on_overdue` may change
between two of them. Claims gained too: a lasting one is in two indexes instead of three.

The price is that every addition changes the pages above its leaf too. Delayed, claimed and overdue tasks are now listed by when they
are due. And ending a delay draws no ticket, so tokens differ from the last version's, and the log's operations have a new version.

## Locks

Only one task of a lock is offered in each queue, and which one now changes with time.

| option | what breaks it |
|---|---|
| Offer every delayed task, and withdraw it when a claim meets it | A million behind one held lock: one claim meets them all. |
| Offer each task that will ever be at the front | Later and more urgent tasks on one lock: taking the lock withdraws them all. |
| A timer for each lock | A million tasks with a lock each. |
| **Offer the present front, and give *notice* of the next** | Flat on all three (`CostTest`). |

A notice ranks no later than any task that could overtake the front, and is ready when the first of them is. A claim that meets one
looks at that lock again. With one such task the notice is exact. With several it may rank too early, so one claim can meet
many: once for each lock that has a ready task, a more urgent one just due, and a still more urgent one not yet due.

## What still takes time

A lease in a queue that requeues may free a lock, bury its task, cancel it or send a reply. Those are still ended one by one.
So are the queues' alarms, which wake waiting claims and count overdue tasks.
They take 9 µs a task and 12 µs a queue.

## Measured

`coming-due` at full size on 32 quiet cores, alternating the versions:

| | until all are ready, s | p99 of the group's claims, ms |
|---|---|---|
| Moving each task | 21.5; 19.7; 19.2 | 81; 94; 102 |
| Moving the time | 0.43; 0.43; 0.42 | 13; 10; 11 |
