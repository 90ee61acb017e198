# Bounding kept locks and wide enqueues

Topic: Tasks and storage

An entry's budget was asked only before an operation began, and timers could undo what a deferred claim had done. From level 4, a search keeps its progress, a kept place lapses, and the look-ups of a wide enqueue are spread over timers.
Unless it says otherwise, the options that were not chosen were judged by reasoning, and not built.

## Keeping a claim's progress

A kept lock now stores the most urgent priority that is parked at it. Its alarm asks whether the lock is still needed before that priority, and if so only moves on. The same number lets a claim park further tasks with no look at the urgent ones.

A search stops once it has done half an entry's work in such looks, but never before it has judged one task, so each try gets further. A claim by priority used to judge the head of each of its 32 queues, which no deferral can shorten. It now judges only the one that it would take.
The floor is one task's eight locks, each with up to 512 urgent tasks.

## How long a place stands idle

| option | verdict |
|---|---|
| A fixed wait, and then one task passes | Routine tasks that outlast the wait starve the urgent one. A clearing behind 100 other tasks waits 100 times |
| Stop keeping while the same holder is in the way | It needs a record for each urgent task and lock. With one for each lock, two urgent tasks take turns for ever |
| 30 s, then open until taken and for half as long. Each further lapse takes twice as long, up to 16 minutes | Chosen. It needs only the lock's row. A place is kept for two thirds of the time, so two locks' waits must overlap |

Routine tasks that hold their locks for well over 16 minutes can therefore still delay an urgent task for long. A task with one lapsed lock passes its other kept locks too, or it would wait for each in turn.

## A completion and its `next`

Counting deferrals, and giving `next` up after a few, would need a count in the task's row, and the pallet would stay held meanwhile. So a `next` that cannot be rehearsed is empty at once. What the rehearsal has parked stays parked, and the device's next claim goes on from there.

## Wide enqueues

An enqueue is applied whole or refused whole, and may name 100,000 ids.

| option | verdict |
|---|---|
| A lower limit | It breaks programs that follow the manual |
| Each deferred copy looks up 2,048 ids | The request would go through the log 49 times, which is 200 MB |
| Create the tasks unchecked, and let a job judge and link them | A task whose steps are long done would read as blocked after the answer. Reopening, forgetting and the search for cycles would all have to wait for the job |
| Link ahead of time to tasks that do not exist yet | It bounds the last entry too, but every walk over links must know of them, and they need a ticket apart from the task's |
| Timers take the picks out of their runs, and the last entry makes all links | Built first. On a machine with five times as many busy threads as cores, another zone's claim still waited 5.2 s, and two nodes took themselves for stuck |
| Timers note what each id stands for, the enqueue goes by those notes, and timers link afterwards | Chosen. On that machine the claim waited up to 2.2 s in one run and 1.0 s in another, while one in another group waited 1.2 and 0.4 s. No quiet machine was measured |

The survey hears of each task that finishes after its look-up, so the enqueue's answer, states and `waiting_for` are exact. Only an outcome that comes while the links are pending reaches its dependants later, as it does for a task with many.
Its first pass only reads, and stops at an unknown id. With one pass that also took the picks out of their runs, a 404 cost each replica 35 s of CPU, and came after 71 s on two shared cores. With two passes it took 26 s of CPU and 85 s in one run, and 36 s in another, so the machine's load decided more than the change did. A profile of a third run had 8 s in the apply threads.
A survey that has led to a refusal stays, since an enqueue without a session may have missed that answer.

The cost is time: those packs took 102 s there, where the one entry had taken 23 s with its survey. Timers get half of a replica's time, and each retry goes through the log whole. A deferred call now pauses for a millisecond for each KiB, and goes at once when the survey ends.
The entry that applies the enqueue still reads the request's ids and their notes, so it grows with the request. It looks up anew the ids that were unknown to the survey, and the cancelled ones if the zone has reopened any since.

## Checks that changed

- `MixedRun` caps each message's work, and repeats some deferred commands until they end while timers run.
- `ModelTest`, `WavesModelTest` and `AnswerChecks` allow an empty `next` at level 4, but only under tight limits or during a recall. A third of the seeds for recalls now run at level 3, where it must be exact.
- Two tests in `EntryLimitsTest` of a completion that waits for its `next` now run at level 3. `FreedLockTest` repeats a `next` that is empty, and `HeldLocksScenariosTest` follows it with a claim.
- The manual's promise that a place is kept for as long as it is needed now has the bound above.
