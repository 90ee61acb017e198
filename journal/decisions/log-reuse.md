# Reusing the log's segments early

Topic: Speed and overload

## The problem

With [the new engine](../measurements/the-new-engine.md), a saturated cluster left 5 to 10 of 32 cores idle. Sampling `/proc` and the nodes' metrics showed what it waited for.

| `bench/compare`, 64 queues | thousands a second | syncs a second on a node | idle cores | disk, MB/s | cores that the host took |
|---|---|---|---|---|---|
| On the disk, on a busy host | 341 | 140 | 7.4 | 255 | 7.5 |
| On the disk, on a calm one | 486 | 283 | 5.3 | 391 | 0.4 |
| With the data in memory | 607 | 1,117 | 2.2 | 0 | 0 |

So a sync took 3.5 to 7 ms, and a request waits for about two. The log wrote only new blocks until it had reached its soft budget of 1 GiB, which is half a minute at saturation.
A sync into a sparse file also commits the file system's journal, which all five nodes share. And this disk takes [a quarter as much in new blocks](fewer-bytes.md) as in old ones.

## The change

The soft budget is for a replica that is absent. While none is, the log takes its oldest segment for its next one, as soon as the store has saved it and no replica wants it (`Trimmer`). So it grows only to what lies between two checkpoints.

`AbsenceWatch` stops that while a neighbour is suspected, a view lacks a seat or the cluster has a standby, and for 10 s afterwards. A returning node is trusted before its replicas say what they want, and a silent replica leaves its view after 8 s.
An absence begins with nothing lacking, so the log bridges as long a one as before.

**A cluster that is past its first GiB had the quicker syncs already.** What lasts is a smaller log, which a restart reads whole and the page cache holds.

| option | why not |
|---|---|
| A smaller soft budget | It shortens the absence that the log can bridge. And a checkpoint then frees several segments at once, of which only one file is kept |
| Filling the whole budget with zeros at the first start | A GiB for every test and trial cluster |
| An index that all replicas hold, in each append | Exact, but a new format, and standbys are still outside it |

## The gain

One run each of `./viewq bench --warmup 15s --duration 8s`, on a calm host:

| | thousands a second | CPU-µs an operation | syncs a second | a claim's p50 and p99, ms |
|---|---|---|---|---|
| Before | 412 | 49.7 | 455 | 9.3; 21 |
| **With reuse** | 439 | 48.1 | 685 | 8.6; 22 |
| That, and the store writes out 256 KiB at a time, not 1 MiB | 450 | 47.2 | 698 | 8.4; 22 |

On a busy host, reuse and the smaller writes together took 64 queues from 341,000 to 517,000, but the host also took six cores fewer in the second run.
The smaller writes were not taken: 2% is within the noise, and a disk with a long round trip would flush more slowly.
