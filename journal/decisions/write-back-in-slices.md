# Writing back in slices

Topic: Speed and overload

**Problem.** At each checkpoint the busiest group stood still for 30 to 60 ms, which is half of what a whole failover may cost. In a profile of write-backs, 70% was the walk over the unwritten rows:
encoding each, hashing its key into the pending write, and moving it to the list of clean rows. Nearly all of that is cache misses. The hash indexes took 16%, and the sweep for expired sessions 7%.

| option | verdict |
|---|---|
| Write back more often | Tried earlier, at every MiB. It tripled the time in write-backs, since the same sessions and pages are written again and again. |
| Encode ahead, and keep the bytes with each row | A prototype got from 31–62 ms to 23–35. The last step still visits every row. |
| Freeze a copy for another thread | Not built. Rows change in place, so each would need copying before its first change, and every kind of row would have to know how. |
| **Draft rows into the very map that the store takes, and leave their lists for later** | Chosen. The last step does not touch a drafted row. |

## The design

Each turn encodes about 256 KiB of the oldest unwritten rows into a map for their kind. They stay in the cache, so no look-up needs that map. A row that changes again is unwritten again, and its next encoding replaces the first.
When a slice finds no more, the write-back runs as before, and hands the maps over whole. Nothing reaches the store sooner, so the checkpoint is as atomic as it was.
The list of drafted rows then becomes a list of written ones, of which each later operation files a few as clean.

Two things need care. A drafted row counts as stored, or its deletion would be left out. And packing a row removes its draft, since drafts override packed rows. `RowCacheTest` mixes all of these at random.

Slices grow as they go on, so they overtake any rate of changes. A cache that is filling begins at seven eighths of its limit, and at the limit the rest is written at once.

## Measured

The benchmark of applying, with the warehouse's shape, 40,000 devices, a million tasks and 1.5 million operations. Old and new ran side by side, once, on 32 busy cores.

| | before | after |
|---|---|---|
| Longest step of a write-back, answering, ms of CPU | 48.6 | 7.9 |
| The same, following | 44.8 | 14.7 |
| A follower's operation in all, µs | 32.5 | 33.7 |

The last step still flushes the two hash indexes and sweeps the sessions. Flushing them a turn earlier would leave a tiny segment for the last step, whose flush drives every merge once more. That needs its own rule, and was not built.
