# Tasks that wait for other tasks

Topic: Tasks and storage

Pick, pack and ship needed an orchestrator with its own database, and twice the operations. `after` moves that into the zone. One task may have 100,000 dependants, or head a chain as long, and no entry may do unbounded work.

## Links

| option | verdict |
|---|---|
| Index the dependants under the awaited task's id | Every completion would look that index up. A forgotten or reopened id would inherit another task's dependants. Not built. |
| List them in the awaited task's row | The row grows without bound. Not built. |
| Give the task a number at its first dependant, and index under that | Chosen. A plain task stores nothing more, and the index outlives the task and its id. An awaited task leaves its run. |

A blocked task stores the ids and numbers that it still waits for. That gives `waiting_for`, and lets it remove its links when it is cancelled. Left in place, they would pile up under a dead task.

## Passing an outcome on

Finishing a task only notes a cascade, so a chain takes no stack. A command works off 1,024 steps itself, which makes the usual job atomic and lets `next` take the following step. The rest are jobs. They need no cursor, since each link that is handled is deleted.

The answer does not wait for the job, since a robot should not stand still for somebody's fan-out. Meanwhile the remaining dependants are `blocked` to everybody, which is the safe side. Letting reads see through the job was not built:
down a chain it takes unbounded work, and a task that reads as ready but that no claim finds is a worse surprise.

That left two wrong results. A scanner was refused a task whose last step had been completed. And enqueueing a cancelled chain again got `created: false` for its tail, which was then cancelled: lost work, and during a recall with a chain of any length.
Answering only at the end of the cascade would mend neither for a client that has merely *read* the head's state. So these two commands are deferred instead, if they name a blocked task while its zone has a cascade or a recall.
Finding out whether this very task is affected would take a walk up its chain, which has no bound.

A recall goes first: a cascade lets it catch up with each dependant, so its counts are those of its first entry.

## What went wrong

- `next` is searched before the completion, because afterwards it cannot be deferred, and the second search relied on the way only getting shorter. Unblocked tasks whose locks are held lengthen it. Letting every second search exceed its budget
  mended that, but also switched an invariant off, and the planted bug `claim-unprepared` survived. Now only a completion that may have unblocked tasks can exceed it.
- A task that was enqueued after a recalled one was cancelled before the recall had reached that one, so the feed had the effect before the cause. The simulator's `StepsChecker` found it. The recall now catches up with the cause first.
- The simulator's check of a write's events assumed that an enqueue makes no reply. A task that is cancelled at birth does. Replies are now left out by their queue.

## Importing

Batches are per queue, so file order alone would send a pack before its pick. Ending a batch at each change of queue would give batches of one. Each row gets a stage instead, above those that it waits for, and a zone's batches go stage by stage.
Forward and unknown ids are refused before anything is sent. Ids outside the file are looked up one at a time, which is slow for many thousands.

## Not measured

`viewq bench --scenario steps` measures the cascades. One enqueue may make 100,000 links to as many tasks. That is bounded, but is a single entry, and its time is not known.
