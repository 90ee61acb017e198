# The warehouse load

Topic: Testing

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

## Bytes written

The first version read `write_bytes` in `/proc/PID/io`. At 2,000 operations a second that gave 200 MB/s a node in one run and 1,140 in the next.
Over five seconds in which the whole disk took 22 MB/s, one node's log writer was charged 130 MB/s for 206 writes a second of 0.15 MB/s in all. That is 630 KB a write,
which fits a kernel (7.3, ext4) that charges a whole large folio each time a clean one is dirtied. The other threads' charges matched their calls.

So each thread now counts for the lesser of that charge and its bytes passed plus one block a call. The report also gives the disks' own count,
which is exact but includes every process. Any earlier figure that came from `write_bytes` on such a kernel is too high.

## What it does not hold steady

Claims take priority 0, while new tasks have all five, so the backlog drifts towards the least urgent. Giving each new task the priority of the one just
completed would stop that, but then four priorities would never be written to. The drift stays, and the manual gives its rate.
