# Where acknowledgements go

Topic: Replication and failover

## The problem

A follower that takes a request waits for four trips: its message to the sequencer, the append, the acknowledgements,
and the sequencer's news that the entry is stable. If followers also acknowledged to the sender, it could count them
itself and save the last trip. The Java client goes to the sequencer, so only other clients would gain.

## Both ways

The second way was built only far enough to time it (commit 7fdda0a). Each replica, the sequencer included, sent a copy of its
acknowledgement to the sender of each entry that it had newly synced. The sender took the third highest for stable, and
the sequencer no longer hurried the news to it. It ignored who may vote, so it was right only while no view changed.

`./viewq bench --http --rate 30000`, where four requests in five come to a follower. Five nodes shared an otherwise idle
machine with 32 AMD EPYC cores. One run each, of 6 s after 12 s.

| acknowledgements | claim p50, ms | p99 | p99.9 | CPU-s per million |
|---|---|---|---|---|
| **Through the sequencer** | 2.17 | 7.2 | 10.7 | 386 |
| Also straight to the sender | 1.92 | 6.5 | 13.2 | 380 |

The guess was that the copies would cost CPU. On five nodes they do not: every pair has a busy link, and a copy rides in
a write that happens anyway. In a larger cluster they would be writes of their own.

## The choice

Through the sequencer. The gain is one trip, here an eighth of the median. The price would be a second place that
decides what is stable. `Quorums` needs the roster's incarnations, the last two views and the kind of flush to do that,
and every follower would have to keep all of it right. A client that minds the trip can go to the sequencer, and
save two.
