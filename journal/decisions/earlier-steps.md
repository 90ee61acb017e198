# Remembering the earlier steps of an open order

Topic: Exactly once

A completed pick was forgotten after `--keep-finished` while its pack still waited, and a resend of the order had it done again. From level 3, `EarlierSteps` renews the completed steps before an unfinished task just before they would be forgotten. An order that ends within that time pays only for entries in one index.

## The problem

With the default of 24 hours it takes an order that is open over a weekend, and a producer that sends its open orders again. The import exited with 0, and the goods were picked twice.

## Options

| option | verdict |
|---|---|
| Refuse an enqueue in which a new task is named by an existing one | Picks and packs have different queues, so they come in different requests, and the pick comes first. It works only for a whole file, so `import` does it (`RepeatedSteps`). That also covers level 2, and an order that has just been closed |
| Keep each completed step in a row of its own, with a count of the tasks that name it | Every order pays: a row for each step, up to 100 cold reads in the last completion, and one more look-up for every new id. A chain that keeps growing is never freed |
| Copy needed records forward when a block of the archive is dropped | It reads every finished task once more, and blocks end differently on each replica |
| An alarm for each task with an `after`, set when it is enqueued | A backlog that nobody has touched would be visited daily, and each task would have to follow its unfinished predecessors' alarms |
| An alarm from when its first step is completed | Chosen. The completion changes that task's row anyway |

None but the last was built, so these costs are by reading.

## How it works

A finished task keeps its `after`, and the time up to which the steps before it are safe. A completion hands the earlier of that time and its own deadline to its dependants, which set an alarm for it.
If a task is still unfinished then, it walks back through at most 1,000 completed steps, and those that are due within half the window are added to the archive again. It stops at any that is safe for longer, so a step that many share is renewed once.

Downtime counts towards forgetting, and timers can be late. So no deadline counts as reached from the time of an unanswered alarm. A completion that has yet to reach all its dependants holds an alarm of its own meanwhile.
The price is that other ids of the group are remembered longer while alarms are being worked off. With a window under a second, that is up to a second.

A renewed task loses its result at its first deadline, so large results never need copying.

## What went wrong

A walk that was cut at 1,000 steps still marked each renewed step as safe with all before it. A model that tested on real processes put one truck behind 100 packs of 12 picks each. The ships' own walks then stopped at the packs, and 288 picks were forgotten.
A cut walk now vouches for nothing. So every dependant of a chain that long walks it anew.

## Behind a cancelled step

A task that is cancelled while blocked drops its links, and one that is cancelled as it is enqueued never has any. So when the step in front of it finished, nobody took over that step's alarm, and a task with `on_cancelled: "continue"` lost the picks behind it.

| option, by reading | verdict |
|---|---|
| Walk on through unfinished steps | `add_after` can give such a step an older one after the walk |
| Keep the cancelled task's links | A task that is enqueued later needs links of its own, and every reader of links must skip them |
| Every task renews its old steps as it finishes | All slow orders pay, and a long chain pays 1,000 look-ups for each completion |
| The walk marks the unfinished steps behind a cancelled one | Chosen. It takes one bit in a row, and the work is the timers' |

A task that is cancelled while blocked counts as due at once, so its unfinished dependants walk, present or future. A marked task leaves a last alarm as it finishes, which renews the steps before it for a whole window.
The archive needs rising deadlines, so that window begins at the answer. `ModelTest` therefore lets the timers run once before its last long pause, after which nothing may be left.

`RandomOrdersTest` passes 20,000 slow orders with cancellations, `add_after` and late timers. It fails on the old code, without the mark, and if a cancelled task is not due at once. It missed a last alarm that renews only what is due within half a window, so `ChangingOrdersTest` has that case.

## Checks

`ReferenceZone` knows nothing of alarms. It follows `after` from every unfinished task, and fails if the board has forgotten one of those. Each of these changes was made alone:

| change | failures among `ModelTest`'s 90 seeds | among 11 tests of `EarlierStepsTest` |
|---|---|---|
| Forgetting does not wait for alarms | 32 | 10 |
| Only the steps in a task's own `after` are renewed | 27 | 4 |
| A new task's alarm may lie in the past | 1 | 1 |

On three real nodes with a window of 3 s, 6,000 open orders of three steps were sent again after a zone move, an outage of all nodes and a restore. Nothing was added.
