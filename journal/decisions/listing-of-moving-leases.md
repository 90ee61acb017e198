# Pages of held tasks follow their tokens

Topic: Tasks and storage

Found by a model testing the clients.

## The problem

Claimed tasks were listed, and searched, by the ends of their leases within one queue, and a cursor was such an end. `extend` moves
a task across it, and `complete` with `next` moves a lock or a worker to a queue that a search has passed.

With 300 tasks held and each extended every 5 s, a reader of one page a second got 332 entries. With 3,000 held and 30 handovers a second,
125 of 500 searches found nothing for a lock that was held throughout.

## Options

| weighed by argument | verdict |
|---|---|
| End at the last lease of the first page's time | It ends, but misses every task that is extended before its turn. |
| A second index of shortened leases, which a search reads last | Release 0.2.0 had it. It mended neither listings nor handovers, and is deleted. |
| Keep a snapshot for each listing | Pages could no longer go to any node, and idle readers would pin storage. |
| An index by token for each queue | It mends listings. A search still misses a handover to an earlier queue. |
| **An index by token for each zone** | Chosen. `extend` keeps the token, and a new claim is ahead of every cursor. |

A search reads that index to its end. A listing stops at the highest token of its first page, or a slow reader would never end.
Each entry's rank has its queue's number, so a listing passes over other queues without reading their tasks.

That passing over is bounded, so at first a queue with 301 claims behind 40,000 older ones of other queues gave an empty first page, which `viewq tasks` printed as if
there were none. A queue with up to 16,384 claims is therefore listed by sorting its own leases, with the same cursors. Only a larger one goes through the zone's index.

The wrong guess, twice before, was that such an index costs every claim too much and that the order of leases had to stay the default.
Only a claim that lasts over 250 ms enters any index. And since neither index by token depends on the lease, `extend` now leaves both alone:
it used to remove and add two entries, and now moves one. The order of leases stays as `order=due`.

## The other listings

`overdue` and `delayed` go by a time that cannot change while the task stays in the state, and `dead` by a ticket.
The search for queues goes by their numbers. Only `ready` has a rank that moves, by `update`, and the API fixes that order.

## Older stores

The indexes of leases have each task's token and key, so a store from before 0.3.0 gets the new index as it opens, without reading a task
(`HeldIndexUpgrade`). What that spills goes through the undo log, so a crash in the middle starts it again.

## Waiting and dead tasks in a search

A search for the pallet of a dead or waiting task said that there was no such task. Waiting tasks are already indexed by lock, in lanes or
in runs, so the search looks up a few spellings there. It shows ten, since a lock can have millions and `viewq holder` reads every page.
Dead tasks have no index by lock. One would need a migration that reads them all, and would match only exact spellings. So they are
compared one by one, like the held. That makes a search take a page for each 1,000 dead tasks.

## Tests

`MovingLeasesTest`, `NameSearchTest`, and `CompatibilityTest`, which lists each earlier release's claimed tasks in both orders.
