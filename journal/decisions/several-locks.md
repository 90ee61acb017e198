# Several locks, with capacities

Topic: Tasks and storage

## The problem

A task had one lock, for one holder. With twelve robots and aisles for three, locking the pallet put all twelve in one aisle, and locking the aisle sent two robots to one pallet.

Counting holders is easy. These demands were not:

- A claim must not walk the 200,000 tasks behind a full aisle, though each has a pallet of its own, which is free.
- An urgent task with two locks must not starve, yet one that nobody will claim must keep nothing.
- Each entry has a bound, and a plain lock must give the same bytes as 0.4.0.

"The first task none of whose locks is full" has no cheap answer for every input. So the aim was constant cost for a floor's shapes, and bounded, deferrable work for the rest.

## Where a task waits

Only the last of these was built. The others failed on paper.

| option | why not |
|---|---|
| In the lane of each of its locks, offered when it is at the front of all | A task whose pallet is held blocks the whole aisle behind it. |
| A count of full locks in each task | Each release of an aisle writes 200,000 rows. |
| In one lane, and moved to whichever lock stops it, like a watched literal | If an aisle and a dock are full in turn, the backlog moves each time. |
| A lane for each set of locks | Pallets make every set different, so an aisle parks and reopens 200,000 lanes. |
| **A tree** | Chosen. |

A task is in the ordinary lane of its most wanted lock. Within that, tasks that share their next lock form a branch, and so on, and only a branch's first task stands in the level above. A full lock hides a whole lane or branch in one step.
Lanes, parking, notices and reopening are the old code, and a task with one lock is a path of length one.

A lock that fewer than eight tasks want gets no branch until a claim meets it, so pallets cost no index. Delayed tasks have [branches of their own](#delayed-tasks).

## Claims in rounds

A search used to find all of a claim's tasks before the first was taken. Taking a place in an aisle shows that lane's next task, and may hide others, and a search that foresaw this would have been a second implementation.
So it pauses at a shared lock, the claim takes what it has, and it searches again. Later rounds cannot be deferred, and a completion's `next` cannot rehearse what freeing an aisle will show. Both may therefore end short if an entry's budget runs out. They never pass a task over.

## Starving

| option | why not |
|---|---|
| Every ready task reserves its locks | A forgotten queue closes an aisle for ever, and so does a closed aisle's task at a shared dock. |
| A claim that passes a task reserves all its locks for it alone | A more urgent arrival waits, two reservations can deadlock, and one for each queue serialises unrelated aisles. |
| Claims yield, but park nothing | The task that yields hides the rest of its lane, and nothing wakes waiting claims afterwards. |
| **A last place is kept from less urgent tasks, while the urgent one's queue is attended** | Chosen. Yielding follows priorities, so it has no cycle. |

The state machine does not know who is waiting, since a parked claim is not logged. So a queue with such tasks says every five seconds that it may have work, and the probe that this wakes renews it for ten.
Counting a queue as attended while it has holders would have covered robots that are busy for longer, but one stuck robot would then keep locks too. So such robots' urgent tasks have locks kept for only ten seconds after each claim.

## What was wrong

- Tasks that yield are parked, and looked at again each second. I allowed a task whose delay ended meanwhile to stay hidden for that second, and wrote the allowance into all three models. The first real fault run showed that it also hid a *later* task that had never been delayed. Now the lock's alarm is set for the lane's notice, and the models allow nothing.
- The first draft numbered parked branches with the ledger's tickets. Tokens would then have depended on how tasks are filed, which no reference could predict. They have a counter of their own.
- Both `Worker`s took a second task with the same lock as proof that the first was lost, so they would have run an aisle's tasks one at a time. Now a renewal that is sent after the second claim shows that both are held.

## A `next` that starved an urgent task

A completion's `next` leaves its lock to a more urgent task that needs only that lock. To find one, it looked at the front of each lane, where tasks with several locks can be stuck for good: no claim parks them while the lock goes from each completion to its `next`. Two of the three models had been loosened to allow that.

| option | verdict |
|---|---|
| Look past seven of them | Built first. An eighth brought the starving back. |
| Yield whenever eight are in the way | A forgotten queue would empty every `next`. |
| Park them during the completion | Those whose other locks are free cannot be parked. |
| All of a lane's tasks with several locks in one branch | Delayed ones would still stand in the lane. |
| **Two indexes for a lock's lanes (`LockLanes`)** | Chosen. Claims see them merged, and the comparison reads only the one of tasks with no other lock. The walk is gone, and both models are strict again. |

## Joint runs

Each figure is a follower's CPU time for an operation in `scripts/bench-apply -Dshape=aisle -Dzones=1 -Ddevices=3`, on two reserved cores of a busy machine. Operations are enqueues, claims and completions in equal parts, and runs vary by a quarter.

| build | 200 tasks, µs | 200,000 tasks, µs |
|---|---|---|
| Each pallet with a row and an index of the tasks that want it | 5.3 | 47, 62 |
| A lone task is kept in its lock's row, and lanes are read ahead (measured only together) | 5.4, 6.1, 7.1 | 35, 40, 51 |

The gap was no walk: `AisleCostTest` holds each operation to 40 more reads of the store at 10,000 tasks than at 200, with an empty cache. Each task had two rows under random keys, its own and its pallet's.
Of 43 µs, 22 were the apply thread's, with two fifths of that in RocksDB's reads. The writer took 11, mostly to sort keys, and the collector 8. The task's three index entries were cheap, since they are neighbours in pages.

I had thought that [runs](runs.md) would need a lock's row to count tasks that only some replicas have in runs. That is so only if a run also replaces the index entries, as it does for other tasks.

| option | verdict |
|---|---|
| Pack the pallet's row, and let a bit in the task spare its read | By the profile, about half of the cost at best. |
| Runs in place of lanes and branches | A claim would have to open runs to learn what a full aisle hides. |
| **A run stands for the two rows only** | Chosen. Every index and count is the same on all replicas, and taking the task out makes both rows again. The index of hashes already finds a run by a lock. |

On one log, which the new build followed to the old one's digest, that change alone took an operation from 43.1 to 10.7 µs, and its writes from 277 to 149 bytes.

### What is left

These runs took turns, after a few streams had become loops. That gained nothing above the noise but 9% of the allocation.

| tasks in the backlog | 200 | 200,000 | 2 million |
|---|---|---|---|
| A pallet and an aisle, µs | 7.1, 8.3, 8.7 | 11.1, 12.7, 13.4 | 13.5 |
| One lock (`-Dshape=locks`), µs | 3.2, 3.4, 3.4 | 4.7, 5.4, 6.1 | |

So a deep backlog costs about 1.5 times a shallow one, with an aisle or without, and then stays level. That is the price of storing a task: of 200, nearly all come and go between two write-backs.

Only a new, ready task with a lock of its own goes into a joint run, and only one such lock loses its row. The others keep their rows, and were not timed again.

## Delayed tasks

A branch shows only its first task, and among mixed priorities a later one may be ready sooner. So delayed tasks had no branches, and claims moved them one by one if their *second* most wanted lock stopped them. I had called that acceptable since it happens once. On a real cluster, the first claim past 100,000 took 6.9 s.

Within one priority, the first task is also the first to be ready. So delayed tasks now have a branch for each priority, and that claim takes 0.08 s, against 0.06 s without delays.
With a priority for each task, such branches would be parked and reopened singly each time the aisle fills. So a claim that meets one also moves that task to the common branch, and the steps stay within twice the tasks.
My first version then parked the common branch in the same step. `ModelTest` showed that it can be empty, if the task has landed in a deeper one that is parked.

## What a plain lock pays

`scripts/bench-apply -Dshape=locks -Dzones=8 -Ddevices=512 -Doperations=4500000` followed one log with commit c493ada7 and with its parent, on a reserved machine with 32 AMD EPYC cores. Even there a build drifted by half within minutes, so each round ran four copies of each at once, on four cores apiece.

| round | 1 | 2 | 3 | 4 | 5 | mean |
|---|---|---|---|---|---|---|
| Before, µs | 3.50 | 5.12 | 5.07 | 3.65 | 4.15 | 4.30 |
| After, µs | 3.63 | 5.14 | 5.15 | 4.00 | 4.25 | 4.43 |

That is 0.14 µs or 3.2% more, with a standard error of 1.3%, for the state machine and its store alone. The target is a loss of under 3% of throughput. Five replicas pay 0.7 µs, which is 1.5% of the 47 µs that a saturated cluster spent on an operation then.
**So it is met by calculation, but no cluster's throughput was compared**, and a zone that is bound by its apply thread may lose about 3%. Taking a lock has since lost one look-up, whose gain was not measured.

## Through the clients

Three nodes with 512 MiB of heap shared a machine with a load average near 100, so only large ratios mean anything. The figures are medians of two to seven calls, in ms. The command line took 1.2 to 4 s for each, most of which is its start.

| call | HTTP | Python | Java |
|---|---|---|---|
| Enqueue a task with two locks | 11 | 11 | 7 |
| 1,000 with none; two; eight | 43; 106; 77 | 66; 246; 165 | 38; 60; 98 |
| Without a session, 1; 1,000; those again | 8; 22; 40 | 10; 85; 70 | 8; 16; 41 |
| Claim at a full aisle, with 200; 200,000 behind it | 7; 7 | 14; 10 | 9; 6 |
| Claim a free place, likewise | 15; 11 | 13; 10 | 8; 11 |
| Claim 1,000 with no lock; two | 55; 95 | 41; 93 | 47; 42 |
| Set a capacity, with 200; 200,000 tasks; 2,000 queues | 8; 4; 5 | 10; 7; 7 | 6; 5; 4 |
| Read a lock with 26; 1,000 holders | 5; 66 | 8; 54 | 9; 56 |
| Cancel a step after which 1; 1,000 continue | 4; 23 | 6; 13 | 3; 13 |
| `add_after` with 1 id; 99; between two chains of 4,000 | 3; 7; 19 | 9; 8; 48 | 3; 8; 36 |
| List a tag of 200; 1,000 of one of 200,000; of one in 2,000 queues | 7; 17; 15 | 16; 119; 123 | 7; 18; 5 |

100,000 dependants had all continued 2 to 6 s after the cancellation. Importing 200,000 tasks took 19 and 26 s with two locks, and 14 and 12 s with one.

The worst gap was the [delayed backlog](#delayed-tasks). The next was Python's listing, which asked for 100 tasks a page. Later pages now have 1,000, and a tag of 200,000 takes 11 s instead of 25.
