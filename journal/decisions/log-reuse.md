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

Two pairs of runs on a busy host gave 341,000 against 517,000 for 64 queues, and 328,000 against 361,000 for `./viewq bench`. The host took fewer cores in the later run of each pair, so both flatter it.
