# Carrying busy rows across checkpoints

Topic: Speed and overload

## The problem

With 40,000 devices and 30,000 operations a second, a device acts every 1.3 s and holds a task for seconds. Two earlier savings assumed otherwise, having been tuned with 4,096 devices at saturation.

- A claim stayed out of its three indexes for only 250 ms, and no longer than the next read, timer or write-back. So nearly every claim was indexed: 9% of a node's apply threads.
- Every five seconds each session, held task, lock holder and their index pages got a row in the store, which the next checkpoint replaced or deleted.
- Each checkpoint also ended every open run. By calculation, 3,840 queues and priorities then make 4,300 runs for 50,000 tasks, and each run is a put, a read and a deletion.

## Options

| option | verdict |
|---|---|
| Checkpoints every 15 or 20 s | It would divide all three by 3 or 4, with no new code. But replay is already 2 of [a restart's](restarts.md) 6.8 s. Not run. |
| A stored list of the unindexed claims | It removes only the first. |
| Blocks of rows that a start writes out under their own keys | No reader would change. But a scan does not show the latest writes, and the list of zones with sessions rests on one. |
| **Blocks of rows that a start reads into the cache** | Chosen. A start writes nothing, and replays its log with the busy rows at hand. |

## The design

A write-back in slices *carries* the rows that their kind's rule chooses. They are appended to blocks of 16 KiB, which replace the last write-back's, and they stay unwritten in the cache.

| kind | is carried |
|---|---|
| Sessions, queues, lock holders, index pages, runs' gaps | If it has changed since the last write-back |
| Tasks | While the claim is not in the indexes, which is up to 30 s after its last renewal. So the carried tasks *are* the stored list of those claims |
| Runs | While it grows, and has under 24 tasks |

A cache that is full carries nothing, [unless blocks fill it](rows-as-objects.md), and neither does a snapshot, a backup or a split. So only a restart ever reads the blocks.

A timer settles only the claims that are due, and an opening only its worker's. Both search flat arrays. Listing claimed tasks and searching by name still settle all of a group's, which is at most 8,192.
By estimate that stops a hot group for up to 40 ms, as does the write-back before a snapshot. It has not been measured.

## What it gained

`scripts/bench-apply -Dshape=warehouse -Dbacklog=1000000 -Doperations=1800000`, a follower, µs an operation. One run each, on a busy Xeon, with equal digests.

| | apply | collector | store's writers | flushes | compactions | in all | bytes written |
|---|---|---|---|---|---|---|---|
| Before | 20.3 | 2.9 | 2.3 | 2.2 | 1.3 | 29.0 | 202 |
| After | 16.5 | 1.0 | 0.8 | 1.9 | 1.2 | 21.4 | 203 |

I expected fewer bytes too. But a carried row is as long as before, and a small run is now written several times.

The model test found one fault before it landed: a carried row that was deleted between two slices, and had never had a key of its own, came back at the next start.
