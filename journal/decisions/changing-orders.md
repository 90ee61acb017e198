# Orders that change

Topic: Tasks and storage

## Problem

One empty bin cancelled a whole order. A further line took a cancellation and two enqueues, between which a crash left the order without its pack. A wave could be counted, but not listed.

## The search for a cycle

An enqueue can only wait for older tasks, so it cannot make a cycle. `add_after` can, and one entry may not do work that grows with the state.

| option | verdict |
|---|---|
| Allow only older tasks, by ticket | No search at all, but the short pick's extra task is newer than its pack. |
| Keep a topological number on each task | A new link can renumber any number of tasks, which needs a job and a rule for updates that meet it. |
| Search as a job | The links may change between its entries. |
| Walk one way, up to a limit | Fails for the first step of a long chain, or for a pack behind a long one. |
| **Walk both ways in turn** | Either walk's end settles it, so the cost is twice the smaller side. |

Only the last was built. It gives up once both sides pass 5,000 links, and then refuses, since a wrong yes would block tasks for ever.

A cycle depends on the state, so its refusal is a 409 that is remembered. A 400 promises that the operation's ID is still free. Only a task that names itself gets one.

## What the older features needed

- **Repeats.** A repeat had to name all that its task still waits for, so after an `add_after` the original order would have become a conflict. The added ids are kept apart, and a repeat may name them or not.
- **Earlier steps.** Only completed steps were kept from being forgotten. With `continue`, a resend after a day would have made the cancelled pick anew. Now every finished step is kept.
  The first wording also promised the steps *behind* a cancelled one, and `ModelTest` broke it in 4 of 114 seeds. By our reading, a task that is cancelled while blocked drops its links, and so never hears when those steps fall due. So the promise was narrowed.
  That hid repeated work. Of 6,000 random orders of three to five steps whose last one continued, a late resend made an earlier step anew in 45. The wide promise [now holds](earlier-steps.md#behind-a-cancelled-step).
- **Recalls.** A task can now go on because its step is recalled, before the recall has reached that. So the enqueue makes the step's cancellation first, and the feed keeps causes before effects.

## A wave's listing

The tag's index already ranks tasks by queue, state and due time, for counting. A page leaps over the other states, so no index was added, and no write costs more. The price is the order: a claimed task moves when it is extended.

## Figures

Medians in µs, on the state machine alone with a store in memory, on two quiet cores. One run, in which the small case came before the compiler had finished.

| | 2,000 tasks | 200,000 |
|---|---|---|
| A page of 100, from a tag with all those tasks ready (the queue's own listing) | 277 (420) | 160 (159) |
| The tag's 100 delayed tasks, behind all the ready ones | 32 | 36 |
| `add_after` of the end of a chain that long | 111 | 36 |
| Refusing to close that chain | 3,400 | 7,200 |
| A cancellation, for each dependant that is cancelled; that continues | 10.6; 9.1 | 10.4; 5.8 |
