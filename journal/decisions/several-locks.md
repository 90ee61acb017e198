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

A lock that fewer than eight tasks want gets no branch until a claim meets it, so pallets cost no index. Delayed tasks get none either, since each branch would then need notices.
So a delayed backlog that is stopped by its *second* most wanted lock is moved once, by deferred claims.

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

## Measured

`scripts/bench-apply`, as a follower's CPU time for an operation, on two reserved cores of a busy machine. Runs vary by a quarter.

| `-Dshape=aisle -Dzones=1 -Ddevices=3` | 200 tasks, µs | 200,000 tasks, µs |
|---|---|---|
| Each pallet with a row and an index of the tasks that want it | 5.3 | 47, 62 |
| A lone task is kept in its lock's row, and lanes are read ahead | 5.4, 6.1, 7.1 | 35, 40, 51 |
| For comparison, one lock each (`-Dshape=locks`) | | 4.6 |

The two changes were measured only together. The rest of the gap is no walk: `AisleCostTest` holds each operation to 40 more reads of the store at 10,000 tasks than at 200, with an empty cache.
It is that 200 tasks stay in the cache, while each of 200,000 has two rows that are written, read back and deleted. Tasks with one lock avoid that in [runs](runs.md). Runs for these would need a lock's row to count tasks that only some replicas have in runs, and were not built.

For plain locks (`-Dshape=locks -Dzones=8 -Ddevices=512`), nine runs of each build on one log gave 3.18 to 4.85 µs before, with a median of 3.76, and 3.26 to 5.27 after, with a median of 4.19. The new build allocates 2% more, and looks up no further row.
**That noise cannot show whether the loss is under the target of 3%.** It needs a quiet machine.
