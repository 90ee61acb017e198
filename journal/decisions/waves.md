# Waves, and a recall that holds at once

Topic: Tasks and storage

**The problem.** Twenty robots outran a program that cancelled a wave one task at a time: 50,000 were picked, and none cancelled. A recall must hold from its first entry, though that entry cannot touch all its tasks.

## Which tasks are covered

| option | why not |
|---|---|
| Mark each in the first entry | Unbounded. |
| A generation on the tag, which each task copies | A recall of a queue would need one on every task. |
| Those whose ticket is older than the operation | An `update` moves a task into a queue and keeps its ticket. A claim gives a covered task a new one. |
| **Those that match, and whose last event is older than the operation** | Chosen. Each task has that number already. |

The rule holds only if nothing else gives such a task an event first. So a command or a timer that meets one makes the operation's change before its own. That also gives "updated once" and "released only if unchanged" for nothing.
Any new way to change a task must call `Lifecycle.catchUp`.

A task that is owed several changes gets them all in one step: see [below](#operations-that-overlap).

## Counts

A delay or a lease ends without a change of any row, so a tag cannot keep counters. Its index is ranked by queue, state, due time and ticket, and counted B+ trees give each count in a few descents. The same index is the job's cursor.

During a recall, the tasks still to be reached must count as cancelled. Making such reads wait was the simple way, but a recall of millions would have blinded the dashboard for minutes. Decrementing counts taken at the start fails for delays that end meanwhile.
So the recall keeps an index of the tasks that have come to match *since*, and the rest are all that match, less those.

## Claims

A claim is rehearsed, and cancels the recalled tasks that it would take, eight at most for each that it wants. The counts show at once when a queue has nothing else, which is the usual case. The search itself knows nothing of recalls.

**Operations that overlap.** At first one that could share tasks with a running one was deferred, like a claim, and so waited outside the log. Six updates behind one of 300,000 tasks then ran in any order, and a robot was given 1,114 tasks of a wave whose recall was waiting.
Now it is recorded, and its job begins it in turn. A claim that would take a task of a waiting recall is deferred. Reads still see that recall only once it begins, since "no event since the start" can make a task pending in only one operation.

**Open.** A claim for a task *behind* a large recalled wave waits until the job has passed it. Skipping by counts is possible, since a batch's tickets are consecutive. But a recalled task can hide an unrecalled one with the same lock, which would then lose its place.

## Speed

One node with 512 MiB of heap; six waves of 50,000 in one queue, with five priorities, half of the ids UUIDs and three locks in ten. The machine's load was over 50 on 32 cores, so CPU time of the apply thread says more than the time taken. Three runs of each:

| | recall: CPU | taken | update: CPU | taken |
|---|---|---|---|---|
| Each task found by its id | 1.7 to 2.5 s | 3.4 to 5.0 s | 2.1 to 2.8 s | 3.1 to 5.7 s |
| The last 16 runs kept at hand, and 512 steps an entry, not 1,024 | 0.64 to 0.75 s | 1.2 to 1.4 s | 0.90 to 1.24 s | 1.7 to 1.8 s |

The guess had been 4 microseconds a task, and the first version took 45. Remembering the last run was thought enough, but a tag's tasks come by ticket, and so alternate between the runs of their priorities: 43% of the profile was the hash index and rereading runs.
The shorter entries were not measured by themselves; they are for the other claims' sake.

Of what is left, 28% gives a task a row and index entries only for the change to remove them. Cancelling straight from the run is the next gain. An updated task also stays a row, since runs may not overlap.

## Checks

A model test compares a slow recall, with commands and reads between its steps, to a reference that cancels each task at once. Clients cannot see an operation's first entry, so the simulator's checker searches for one moment that explains its counts and its events.
Neither has found a fault in the board so far. At commit 3de36c9e, seed 176 ends in a timeout, waiting for every replica to be ready in one full view; the cause is not known. Two checkers were at first wrong about a completion of many tasks: one took a refused one for done, and one did not know that a deferred one keeps its leases.

A disk of 64 MiB, filled with tasks of one byte and UUIDs for ids, drains by a recall and by claims while all its events are kept.

## A recall chased a renewed lease

Seed 498 never decided a recall. Held tasks are walked in the order of their leases, and the job had one step a turn. One holder renewed between every two turns, which put its task ahead of the cursor again.
A deferred completion did the same, since it keeps its leases, and so did a producer of delayed tasks.

| option | verdict |
|---|---|
| Pass up to 128 held tasks a turn without using a step | The first cure. More renewals than that still outran it. |
| Store the last lease's rank on entering a queue's held tasks, and stop there | Long taken for the whole cure. But one lease of a day puts that bound beyond every renewal of 30 s. Not built. |
| **Walk leases and delays from the latest down** | Chosen. A new one ends later than all others of its length, so it comes in behind the walk. |

A lease that is kept for a deferred command now catches up first, or it would slip behind the walk unmarked. A release still walks upwards, so that the longest overdue is ready first, and stops at its own start.

## Holes in the waiting line

A test on real processes found three in the operations that wait behind another. Each has a case in `OverlappingOperationsTest`.

| hole | cause | now |
|---|---|---|
| A claim on two queues took 102 to 159 tasks of a waiting recall | It was checked against the first queue's tasks, which another recall then took out of the claim | Each rehearsal is checked |
| A waiting release took a task from a later holder | It took its ticket when it began | It keeps that of its first entry |
| A waiting recall cancels later tasks | A task can be pending in only one operation, so the start must be renewed | A known issue |

## Operations that overlap

The waiting line left a wrong answer: reads, `extend` and `next` missed a waiting recall, and it cancelled tasks that came after it.

| option | verdict |
|---|---|
| A later operation has no effect at all until the earlier has ended | The least code, and one position explains every answer. But robots would pick a recalled wave for as long as an update of it runs, which is the first problem again. Not built. |
| A recall overtakes the others | A recall of a queue would cancel what an earlier update was moving out of it. Not built. |
| **Every operation begins at its first entry, and a task meets all that it is owed in one step** | Chosen. It deletes the waiting line. |

The belief that "no event since the start" can make a task pending in only one operation was wrong. That is so only if the changes are made one at a time. Made together, the task's last event divides the operations into those it has met and those it has not.
Only the *walk* of a later operation still waits for an earlier one that could share tasks, since that may bring it more.

Counts needed more. In one queue and tag, each operation finds pending all that the one before it does, and the tasks that came in between. Each such layer has one fate, and the indexes of spared tasks give its size. Moves and releases of dead tasks now keep such an index too; a change of priority needs none.
A release usually spares a task that its holder touches. That would make the fate depend on who comes first, so it spares none that a recall or an update also covers.

The checker used to search for any moment that explained one operation, and the checks of writes and counts gave way whenever one might be running. Now the simulator hears where each began. One model follows every task through all of them, and
tells the other checks exactly which events and counts are theirs. `LateCopyChecker` uses the same position, and exempts nothing.
Of seeds 1 to 120, three catch a task that meets only its first operation, two a count that lags, and ten a claim of a recalled task.

In fault runs, `LargeWaves` updates and recalls waves of 1,000 at once. Clients cannot see a first entry, so it has a zone of its own, where only two outcomes are possible. With a tag's counts made to lag, its first wave failed.

## At full load

Commit `2659c9d5` ran `--scenario recall` three times on a quiet machine: 50,000 of 10 million tasks, at 30,000 operations a second. Every answer was right.

| | done after, ms | p99 of the group's claims, ms |
|---|---|---|
| Update | 3,206; 3,043; 3,798 | 451; 271; 329 |
| Recall | 1,697; 1,805; 2,419 | 82; 86; 116 |

The targets of 2 s and 50 ms are missed. With `--scenario steps` at `8b6b0acd` and a million tasks, the group's longest claim took 197 to 471 ms against a target of 100.

## Where that time goes

One node with one replica and no other load, on a busy machine; waves of 50,000 as above, three of each. An empty claim every 4 ms showed the longest wait. The first of each three includes compiling.

| | update: CPU of applying, ms | its longest claim | recall: CPU | its longest claim |
|---|---|---|---|---|
| `9a9b27ff` | 691; 702; 664 | 72; 68; 75 | 423; 518; 434 | 32; 41; 41 |
| `844ef5bb`: write-backs keep pace with entries. Rows are also carried across them, an unrelated change | 917; 695; 681 | 61; 29; 38 | 507; 421; 509 | 18; 25; 25 |
| `f650cefa`: no index entries that are removed at once | 773; 415; 400 | 150; 19; 25 | 438; 375; 407 | 16; 13; 16 |

The suspect had been the job's share of the thread, but a step takes only 6 to 10 µs, and its profile is flat. The long waits were write-backs. Slices begin at seven eighths of the cache, a job filled the last eighth first, and the rest was encoded at once.
Now each entry past that mark encodes eight times what it has added. The profile had 74 samples in such forced write-backs, and then none.

A task that left its run was entered in the offers and its lane only to be removed again, and a change of priority rewrote its entry in the tag's index. These two were removed together, and not timed apart.
Cascades of 100,000 take 0.5 to 1.0 s of CPU in all three rows, with a longest claim of 19 to 70 ms.

**Not shown:** that the targets now hold at 30,000 operations a second. The one run there, with the second row's change, lost four cores to the host: updates took 9.1 to 11.3 s, recalls 4.0 to 7.0 s, and claims' p99 was 300 to 1,644 ms.
A wave needs 100 entries, each sent only after the last is applied, so whatever slows an entry counts a hundredfold. Smaller entries would make that worse, and so were not tried. The next step is to keep an updated task in its run.

What was left on five nodes had [another cause](turns-during-jobs.md).
