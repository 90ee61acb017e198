# Large requests go ahead in slices

Topic: Replication and failover

## Problem

A megabyte to four followers at 20 Mbit/s takes 1.6 s. Everything waited behind it in three places: the links, the group's log, and the sender's own order of messages. With two such batches in flight, devices waited 20 s,
and there were 47 takeovers. Clients go to the sequencer's node, so an importer and the devices are the same sender.

## Options

| option | verdict |
|---|---|
| Interleave frames on the link | The group's later entries still wait for the large one |
| Make each slice a log entry, and apply the request at the last | Half a request must then survive checkpoints, snapshots, splits and backups. The sequencer could neither check it nor could a flush backdate it. It needs the cluster's level too |
| Have the dispatcher hold the call while its bytes go ahead | A call that waits is shed after 4 s, so a batch that takes longer would never go. It must count as in flight |
| **Copy the multicast ahead, let others overtake it, and cut its bytes out of the messages that order it** | Chosen |

The copies are only a cache. A message is restored to the byte or is lost, which the protocol already allows of any message, and its next try goes whole. So no stored format changes, and nothing that safety rests on.
The one new promise is the *lane*: a session's writes keep their order, while other sessions' may pass. `BulkPace` still counts work, and the window in bytes belongs to each link.

## The window

It aims at a queue of 20 ms, grows by half in each round trip, and shrinks over 250 ms. It starts at 4 KiB after a second's break, since the link may have changed. Each step below mended what the one before showed.

| version | result |
|---|---|
| Sized by the round trip, with slices of 4 KiB | On a thin link the first slice's own length passed for distance, and the queue grew threefold. The first slice now has 64 bytes, and the least 1 KiB |
| The same, on real links | 194 ms for 5 s, but **32 s** in a longer run. Clients hedge a batch after a second, so a second node sent slices too. Its answers waited behind them, its window collapsed, and it was given up. The whole entry then filled the uplink, and takeovers followed |
| The queue measured one way, less both threads' lateness | Still **17 s**. Peers behind one uplink see the same queue, so any split of it is stable, and one drifted to a quarter of the others' rate |
| A peer is given up only if it is slow while the others are sent nothing; a constant is added in each round trip | 147 to 368 ms, and no takeover. The first of two batches still took 2.5 s or more |
| A peer that is ahead aims at half the queue | In a model of the uplink, the first of two took 1,650 ms instead of 2,450. The limit is 1,600 |

The simulator's links do not share an uplink, so it showed none of the last four. `PreloadsTest` has that model.

The sender's queue made its peers find it slow. While slices arrive, their lag and 200 ms of the heartbeats' delay are now excused. A limit of 200 ms on the lag too cost takeovers on very thin links.

## A batch that expires on its way

A request expires unless it is ordered within 4 s plus its size at 100 KB/s. Sent whole, a sequencer's own batch is ordered at once. In slices, on a slower link, it expired first, and **was never applied**.
The scenario that shows this had been moved to the release without slices, where it passed. A second reader ran it on both. A peer that cannot finish in time is now given up after a second, and gets the whole.

## More than the links carry

A batch gave its room in `BulkPace` back when its caller was told 504, though it was still on its way. Under three times the links' capacity, the simulator then began 56 batches in the time that carries 20, and applied 15, most having expired.
A batch now keeps its room while its group serves and it can still be applied: 30 begun, 20 applied.

## Not done

- A replica that catches up, a snapshot, and a request that a node passes to another still travel whole.
- Two batches of 1 MB take those links over 4 s, which is as long as a node lets a call wait. The second then gets 504, and its retry the result.
- Slices cost a bulk load on fast links something. Side by side on a machine with three times as much work as cores, it ran at 20,500 and 25,500 tasks a second, against 24,800 and 29,900 without. It has not been timed on a quiet one.
- A hedged batch is copied again from the second node.
