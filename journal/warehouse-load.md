# The warehouse load

## The problem

Nearly every benchmark ran on 10,000 tasks with one priority, ids in order, short polls and no operation by id. With 200
million tasks a node took 4.4 cores instead of 2.3, and no routine run showed it. Loading that many takes ten minutes, so
nobody would repeat the run unless the backlog could be kept. There were already seven load generators, so this one
extends `fleet.load` and `fleet.check`.

## Checking a backlog that earlier runs have changed

| option | verdict |
|---|---|
| Save the checker's state beside the cluster | Exact, but an interrupted run spoils it, and with it the loading. Several load machines would each need their file. Not built. |
| Number a queue's tasks densely, and go on from the total of its counts | A run that is killed with enqueues in flight leaves gaps, so the next would repeat ids. Not built. |
| One series of numbers for the backlog, and one for each run | Chosen. A run needs only the cluster's counts, and the size of the backlog. |

Everything about a task is derived from its number, and the number from the id; a UUID carries it under a mask. An update
always sets one other priority, also derived, so a task's priority shows whether any run has updated it.

The price: of an inherited task the checker accepts "completed", "cancelled" or a higher attempt until it has seen that task.
It still rejects "not found". Only a fresh backlog gets the strictest check.

Memory is a bit for each task in each of a few paged sets, and pages exist only where something has happened. The old checker kept an
entry for each requeued task and each lock. That was harmless with a short queue and a pool of locks, but at depth a requeued task does not
come back for an hour, and pallets never repeat. Attempts are now bits, and an ended hold is dropped after 256 more in its zone.

Two checks are new because a new store could break them unseen: the order of claims through the backlog, and an empty claim from
a queue that surely has tasks.

## Pallets

A pool of locks, as in the simple load, puts hundreds of thousands of a deep backlog's tasks behind each lock, which no floor does.
Random pallets with two tasks each would never meet, since the two are millions of places apart. So the tasks of one pallet are neighbours with one
priority. They are in one queue; a pallet with tasks in two queues is not covered.

## Timing long polls

A long poll should be timed from when its task was ready. For a working device, that would forgive a stalled claim whenever it happened to get a task that was
enqueued during the stall. So those are timed from when they were due, and name three queues so as not to wait for a lock. Only parked devices are timed from
their task, as a verb of their own: at one claim in a hundred they would otherwise decide the claims' p99.

## Dividing the fleet

Each driver process used to have its own queues in every zone. With 20,000 files a process, that made fifteen queues a zone, and a
backlog that depended on the number of processes. Drivers and load machines now take whole zones.

A wrong guess: that a supervisor's token may open a session for any worker. It may act only as its own name, or names under it, so devices that share a Java client
are named under the first.

## What it does not hold steady

Claims take priority 0, while new tasks have all five, so the backlog drifts towards the least urgent. Giving each new task the priority of the one just
completed would stop that, but then four priorities would never be written to. The drift stays, and the manual gives its rate.
