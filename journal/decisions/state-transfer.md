# State transfer: finishing, and finishing soon

Topic: Replication and failover

## A copy that never ends

The others keep their log from a snapshot's point on, but only up to the hard cap. The log is shared, so any
group's traffic counts. In `CrowdedLogScenariosTest`, a bulk load overran the cap during a copy, and the replica
did not catch up while the load lasted.

With bounded disks and a slow enough link, something must give way: the load, or the replica.

| option | verdict |
|---|---|
| The receiver logs the live stream while it copies | Its own log is shared and capped too, and entries that it cannot apply yet pin all of it. A spool outside the log would work, but is a second log with its own recovery. Not built. |
| Lift the throttle near the cap | It helps only a group of tens of gigabytes, and not on a slow link. Not built. |
| Refuse enqueues until the copy ends | One sick node would stop every producer for good. Not built. |
| Hand out the cap's second half over ten minutes | Chosen (`Reprieve`). |

The allowance depends only on the age of the oldest segment. A timer for each episode would not do: a node
copies four groups at once, their pins overlap, and the episode would never end. A group without a sequencer
also wants its whole log, on the mere chance, so that kind of pin slows nothing.

What remains: a copy that takes over ten minutes while the cap fills starts again, and so does one during which
claims and completions alone fill half the cap. Devices are never made to wait for a rebuild.

## The receiver's cost

Rows went through the memtable on one thread, and were then flushed and compacted, although they arrive sorted.
They now go straight into table files, on up to four threads, and the next chunk travels meanwhile.

A node of three, with 16 groups and 3.2 million tasks of 200 bytes (779 MiB of chunks), was wiped three times for
each design. Other work kept the 12 cores several times oversubscribed, and unevenly, so only the CPU time compares.

| | CPU-s of the receiving, flushing and compacting threads | store once ready, MiB | seconds to ready | load average |
|---|---|---|---|---|
| through the memtable | 11.3, 13.8, 10.0 | 883, 1,018, 1,088 | 9.4, 7.3, 7.9 | 40 to 45 |
| ingested | 4.2, 3.9, 4.2 | 746 | 15.2, 11.2, 11.6 | 88 to 100 |

The donors' reading took 3.2 to 3.6 CPU-s a copy either way. Redoing the same tasks from the log took the
receiver about 18 CPU-s of applying and storing; a blank replica still does that if its group has under 5,000 entries.

Chunks of 256 KiB took 7.3, 4.5 and 6.6 s for 486 MiB, alternating with chunks of 1 MiB at 4.1, 5.6 and 4.7 s, on
the same crowded cores. Small ones would hold up the ordering thread less, but each costs a round trip through four
threads, and on busy cores a stream of them made only about 15 MiB/s. So chunks are 1 MiB.

`viewq bench --scenario rebuild` with 4,000 devices, 16 groups, a 64 MiB log and the small chunks had the node voting after
34, 34 and 32 s, of which the last run spent about 10 s starting the JVM. The others' p99 was 7.1, 6.6 and 4.3 times normal.
With load averages of 40 to 117, and a normal p99 of 41 to 135 ms, that says little about a machine with cores to spare.

An ingested file is durable at once, while the catalog's mark of an unfinished generation was only in the memtable.
A crash between the two would leave rows for the next snapshot to inherit, so the mark is flushed first.

## At full size

The scenario used to wait ten minutes for its results. It now makes the same bytes from a few large ones in 40 s.

With 6.7 GiB, on 24 busy cores, the node voted after 57.5 s. It took 6 s to start, 39 s to copy all groups but the busiest, 4 s more for that one's
1.2 GiB, and 9 s to replay what that group had logged meanwhile. Starting with the largest group would hide most of the last two, and is untried.
The p99 of 5 times normal has not been traced. The cores were full, the node was compiling, and it rewrote much of what it had ingested.

That is because compactions make files that span the groups still to come, whose own files then cannot go to the last level. A harness copied 2,396 MiB
in 64 groups between two stores, while writing to the groups that had arrived:

| | MiB rewritten, groups in order | in a mixed order |
|---|---|---|
| As it is | 2,155 | 4,270 |
| Tiny upper levels, to keep the small writes out of the last | | 6,140 and 9,229 |
| Compactions end a file with each group | 127 | 2,147 |

The last was not kept. It cannot be turned off while the store is open, and makes every later compaction write and sync a file for each
group, of which there may be 4,096. With 64 that cost 0.5 µs an operation. It first seemed to cost 13, which was probably `fallocate` on a file system in memory.

Sending the donor's own table files was not built: they mix groups and hold deleted rows, and the results are in blob files.

A donor's apply thread used to wait for the store's pending writes before each snapshot. The snapshot now takes its turn among them.

## With runs in blob files

The aim was half of 0.1.0's time for 20 million tasks. All figures here are single runs on 32 AMD EPYC cores that other work kept at a load average of 10 to 90.

### The roofline

With payloads of 40 bytes and ten minutes' results at 10,000 operations a second, a node's snapshots are 2.6 GiB, and 2.0 GiB on its disk.

| step | measured | for that node |
|---|---|---|
| Starting the JVM and making an empty store | | 3.4 to 7.8 s |
| The disk, by `dd` beside the other work | 554 MB/s direct, and 230 through the page cache | 4 to 9 s |
| Reading, on the donors | 3.2 ms a MiB | 8 CPU-s, on up to eight threads |
| TLS and framing, on the receiver's ordering thread | At most 1.6 ms a MiB | 4 s |
| Putting rows into memtables | 1.5 ms a MiB | 4 CPU-s, on four threads |
| Flushing: zstd, checksums and the write | 5.7 ms a MiB | 15 CPU-s |

So the flush is the dearest step, and needs four threads to keep up with that disk. Crossing into RocksDB row by row no longer matters with values of kibibytes.

### Where the time went

With the new layout and the old transfer, that node voted after 30.7 s: 7.8 s to start, 1.5 s to connect, 20.5 s to copy, and under a second to catch up and be admitted.
Admission took 0.1 s a group, so it was left alone. Ingested files kept their values inline and landed in level 0, since each flush spans all groups.
One thread then compacted them into blob files, and installs waited for it.

A harness copied 2,194 MiB of such rows in 64 groups between two stores, with no throttle, while writing to the groups that had arrived. One group had a fifth of the bytes.

| values as they are stored now, with zstd | MiB/s | CPU-s of receiving, flushing and compacting | MiB left in table files |
|---|---|---|---|
| Ingested, as before | 113 | 47 | 391 |
| Through memtables, one flush thread, slot freed before the commit | 95 | 27 | 24 |
| Four flush threads, slot held through the commit | 106 | 20 | 28 |
| **Four flush threads, slot freed before the commit** | 315 | 17 | 26 |

Neither change gains anything without the other. A commit waits for a flush of all that the other copies have written, which took 0.8 to 1.7 s on average.

| earlier trials, when blobs had LZ4 | MiB/s | verdict |
|---|---|---|
| Ingested; the same with the slot freed early | 186 to 288; 417 | The fastest, but 1,285 MiB were still to be rewritten, and zstd made that the bottleneck. |
| Through memtables, with one flush thread; with two | 154; 243 | Hence four. Memtables are half the size and twice as many, so the memory is the same. |
| The first 4 MiB of small rows through memtables too | 163, against 154 | Within the noise. Kept, since it spares most groups two stops of all writes and a flush. |
| Syncing every 4 MiB; direct writes | 223; 202 | Not kept. One thread alone made 163 to 266 from run to run, and larger syncs hold up the log's. |

A snapshot that fails leaves dead values in blob files, among live ones. Moving those needs room, which a disk that is too small does not have. So the last part of a disk
is filled the old way. On a disk of 300 MiB, five attempts at a snapshot of 387 MiB each gave all their space back within a second or two.

### On a cluster

| change | what it did |
|---|---|
| The busiest group does not wait its turn | It was installed 17th to 29th in four early runs, and last or next to last in two. In both runs of 0.1.0 it was last. Its gain was not timed alone. The log's length stands in for the size, which only the donor knows. |
| Eight slots instead of four | Not kept: 13.7 s against 14.5 with no load, for less data. |
| A donor sends 256 MiB/s, not 128 | Not timed alone. Three donors at 128 could not feed four flush threads. The limit stays, since a donor's links also carry its groups' messages. |
| A blank replica redoes 1 MiB of log at most, not 8 | In a young cluster with 10 million tasks, 39 groups redid their logs on a cold JVM, and the first snapshot was installed after 6.7 s. Afterwards that was 2.7 s, and the node voted after 17.1 s instead of 18.9. |

`viewq bench --scenario rebuild --payload 40 --devices 2000 --connections 16 --rate 10000`:

| build | tasks | store, MiB | votes after, s | normal p99, ms | p99 meanwhile, times that | longest wait, ms |
|---|---|---|---|---|---|---|
| 0.1.0 | 10 million | 1,674 | 53.2 | 183 | 2.2 | 2,611 |
| Now | 10 million | 1,186 | 17.1 | 45 | 2.1 | 330 |
| New layout, old transfer | 20 million | 2,013 | 30.7 | 54 | 2.2 | 288 |
| Before the last change above, twice on that same cluster | 20 million | 2,641; 2,946 | 29.0; 26.1 | 10; 25 | 133; 4.8 | 1,961; 273 |
| The same, with no load and no donor killed | 20 million | About 2,500 | 14.5; 14.4 | | | |
| Now, on a new cluster, with the quicker start of a node | 20 million | 1,989 | 11.7 | 28 | 1.3 | 152 |

Under a quarter of the machine was idle wherever that was recorded, but for up to a half in the last run. So these show the direction and no more. The wait of 1,961 ms was not traced, and did not recur.
Without load the copy made 360 MiB/s. In the scenario a second node is killed halfway, so part of the p99 is that failover, and groups that then need all three of their voters.

Not built: sending blobs still compressed, which would spare the zstd on both sides. RocksDB cannot adopt blob files, so it needs values that viewq compresses itself.

## Two late or bad messages

A donor kept one donation for each receiver, so a late first request of an abandoned transfer closed the present
one, which then stalled for 5 s. Transfers have no order across restarts, so the donor cannot tell which is the
newer. It now keeps up to three.

An operation that could not be read stopped every replica. Skipping all such would be wrong: one in a newer format
may be readable elsewhere. So the sequencer refuses an unknown format, which costs a look at one byte, and delivery
skips what is malformed in the known one.
