# How tasks are stored

Topic: Tasks and storage

## The problem

A node holds 200 million tasks in a fixed memory budget, and has a few microseconds for each
operation. No claim may cost more because the backlog is deep, locked, delayed or cancelled.
Replicas cache and write back at different moments, yet must answer alike.

Times below are one thread's CPU time on RocksDB, from a throwaway harness: one queue, 200-byte
random payloads, an 8 MiB row cache, a Bloom filter on index pages. The machine (32 AMD EPYC cores)
was shared, at load averages of 25 to 48, so compare rows rather than trust their size.

## Write each change, or cache

Rows are kept decoded in one write-back cache (`RowCache`), which knows whether the store has
it. A task that is enqueued, claimed and completed between two write-backs costs the store one put
of under 64 bytes: no look-up if its id was made up, and no tombstone (`CostTest`). Payloads over 1 KiB
have their own row and are written once. [The apply path](apply-path.md#trade-offs) compares both choices with
their opposites.

## Ordered indexes

| option | finding |
|---|---|
| A store key for each entry; scan for the first | After a million entries were removed, the scan took 298 to 354 ms, walking their tombstones. A put took 0.65 µs. |
| The same, with an overlay of unwritten entries, a prefetched head and a low-water mark | Not built. The mark hides only tombstones in front of the first entry. One urgent task, or cancellations behind a live one, puts them back in the way of the next prefetch. |
| **A B+ tree whose pages are cached rows** | Only look-ups by key, so no tombstone is ever walked. The cached pages are the head and the overlay, with no code for either. |

These are all
store accesses (gets, puts, deletes) of a claim and a completion with `next`, from an empty cache,
as `CostTest` counts them with `-Dviewq.backlog=100000`:

| backlog | of 200 | of 100,000 |
|---|---|---|
| one priority | 17 | 19 |
| a different priority each | 17 | 18 |
| a queue each; delayed; cancelled; behind a held lock | 16 | 16 |
| behind a free lock | 28 | 34 |
| one lock, a queue each | 69 | 73 |
| a different held lock each | 18 | 22 |
| held by the claiming worker | 19 | 27 |

**What it costs.** An entry that lands in a cold page reads and rewrites the whole page, where a key
for each entry would be one blind put. So random priorities over a deep backlog are the slowest
shape. A *life* is one enqueue and one completion with `next`, with the building of the requests;
ranges are over three rounds.

| tasks | backlog | bulk load, µs a task | life, µs | disk, bytes a task |
|---|---|---|---|---|
| made-up ids | 100 | | 6.0–8.2 | |
| made-up ids | 500,000 | 4.5 | 16.6–19.9 | 249 |
| 14-byte ids | 500,000 | 6.0 | 20.4–22.2 | 249 |
| and a different lock each | 500,000 | 12.2 | 43.6–47.4 | 316 |
| 14-byte ids, random priorities | 500,000 | 29.5 | 54.2–66.8 | 278 |

A first run with two million random priorities, before index pages had a filter, did not finish in
100 s. Smaller pages were expected to cure this shape and did not: with 24 entries instead of 64,
it loaded in 24.8 µs and lived in 53–60 µs, while in-order loading went from 4.5 to 5.2 µs. Packing
cold pages [halved its cost](apply-path.md#trade-offs). The untried remedy is to buffer additions in branch pages.

## Locks

Only the first of a lock's tasks in each queue is offered to claims. When the lock is taken, those
offers must go.

| option | what breaks it |
|---|---|
| Withdraw them all at once | One lock over 100,000 queues: each claim touches them all. |
| Let the claim that meets one withdraw it | 100,000 held locks: one claim withdraws them all. `CostTest` fails on this variant. |
| **Withdraw eight at once, and the rest when met** | Flat on both shapes. |

For locks that span more than eight queues the bound is amortised. Freeing such a lock restores
every offer that claims withdrew meanwhile, in one step, and one claim may meet many of them.

## Finished tasks

Rows are keyed by generation, half of the keep-finished time, and a generation is dropped with one
range deletion. Each row has its own deadline, so the boundary is exact whenever that happens. The
price is up to three look-ups, on one replica, for a new id that a client chose, and up to half as much disk again.

## Ids

A made-up id is `vq-`, a hash of the zone and a counter, and needs no look-up. A client may supply
an id that starts the same way; from then on its group looks made-up ids up, and skips taken ones.
A reply's id contains U+0001, which a client may use to name a task but not to create one.
