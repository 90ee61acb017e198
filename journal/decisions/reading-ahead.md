# Reading ahead of the apply thread

Topic: Speed and overload

**Problem.** In a deep backlog, a cancel, update or look-up reads a page of hashes and then a run, and the check of a new id reads filters. With a cold page cache the busiest group spent 247 ms of each second in such reads,
on every replica, and all its other requests waited. Even with a warm one they are a tenth of a follower's apply thread.

## The design

Each row names the next, so the rows cannot be listed beforehand. The apply thread therefore *rehearses* the real look-up. At the first blob that is not on the heap, the store breaks it off and has another thread fetch that row.
The look-up then runs again, until it gets through. A rehearsal changes nothing, and giving one up only means blocking as before.

- **The sender** parks the call, and sends other sessions' calls meanwhile. For an enqueue, the rehearsal's result is the check that gets logged, so an enqueue whose filters are on the heap pays no second look-up and no other thread.
- **The other replicas** park the delivery, with those behind it and their barriers. Those are rehearsed as they come, so their reads overlap. A tick, a view, a change of status or a snapshot first applies all that waits.
- A fetched run or block of finished tasks stays on the heap for 250 ms, in the same kind of cache as the hashes, which each write invalidates.

| not chosen | why |
|---|---|
| The whole look-up on another thread | It needs a frozen copy of the index, and a second copy of the look-up's logic. Every enqueue would pay for waking a thread. |
| Asking RocksDB whether a row is cached, with `keyMayExist` | In a prototype it seemed to report an empty value for rows that it had not read. It also knows nothing of the page cache. |
| Holding a session's later calls, as behind a deferred one | Waiting claims take no part in that, so one would overtake its own session's cancel. The next call of a session instead ends the wait, and the earlier one blocks as it used to. |
| Leaving the apply queue out of `Window`'s delay | Not built. The window closed because of the stalls, so those were attacked first. It is also what keeps a saturated apply thread fair among sessions. |

## What it leaves

A claim still blocks if its queue's next run has left the page cache since it was prefetched. So do reads of ordinary rows that RocksDB's cache lacks, enqueues of over 16 tasks, and a pipelining session.

## Checked

`FetchTest` has the orders. The simulator's stores never wait, so it does not run this code by itself. With a throwaway patch that made half of all rehearsals wait for a disk, 299 of 300 seeds passed.
In the other, a lagging replica delivered about one entry a tick and never caught up, which went on after the waiting was switched off.

The benchmark of applying once found its two nodes' digests unequal. It never ticked its follower, so deliveries could still be parked at its end. It now applies them first, and five runs in a row agreed.

On three real nodes at 5,000 operations a second with `--evict-every 1s`, every answer was right, and the fetching threads took 0.04 cores a node, beside 0.31 for applying. **The gain in claims' p99 has not been measured.**

With a warm page cache it costs CPU. In one run of the benchmark of applying beside the build before, a follower's apply thread went from 21.9 to 21.0 µs an operation, and the store's threads from 3.2 to 6.1.

## Only while reads are slow

On three warm nodes at 15,000 operations a second, the fetching threads took 0.09 cores a node, beside 0.83 for applying. Half of it was wasted outright: a queue's next run is fetched when its last is begun,
which is mostly longer ago than the 250 ms for which it is kept, so the apply thread read it again.

`ReadTimes` now keeps an average over about 64 reads of blobs. Below 150 µs nothing is rehearsed or prefetched. Reads go on being timed on whichever thread makes them, so a cache that turns cold is noticed within some dozens of reads.
In one pair of runs of the benchmark of applying, on a busy machine, the store's threads went from 7.4 to 2.3 µs an operation, and the apply thread, which now makes those reads, from 19.0 to 20.3.

On three real nodes the fetching threads then took 0.02 cores with a warm page cache, at 15,000 operations a second. With `--evict-every 1s` they took 0.06 at 8,000, and rehearsals were 6% of the apply threads, so a cold cache is noticed.
