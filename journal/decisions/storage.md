# Storage: one shared log and one RocksDB

Topic: Tasks and storage

## The problem

A node holds replicas of 64 groups. Each acknowledgement needs a sync, the state (200 million tasks,
860 million finished rows) is far larger than memory, and a disk may come back torn, damaged or old.

All figures are from one 32-core AMD EPYC virtual machine with ext4 on a virtio disk. The sync figures
were taken while it was nearly idle. The rest were taken while other work kept its load average
between 35 and 90, so they compare options and are not the product's speed.

## The shape

| option | verdict |
|---|---|
| A log for each group | 64 syncs where one would do. A 64 KiB sync costs little more than a 4 KiB one (below), so sharing is nearly free. Not built. |
| RocksDB's write-ahead log as the only log | Entries would be rows, and be written again by flushes and compactions. A write stall would stop ordering. Not built. |
| State on the heap, with snapshots | 40 GB of payloads alone. Not built. |
| A B-tree, or a store of our own | Dropping a day of finished rows needs cheap range deletes, and a transfer needs a frozen view under writes. RocksDB has both. Not built. |
| **One log, and one RocksDB with its own log off** | Chosen. The log is the only thing synced on the way to an answer. |

## Preparing segments

A C loop of 400 `pwrite` and `fdatasync` calls, three runs each, in microseconds. Each cell is the range
of the three runs.

| file | 4 KiB, median | 4 KiB, p99 | 4 KiB, CPU | 64 KiB, median |
|---|---|---|---|---|
| growing | 344–383 | 733–865 | 130–144 | 367–410 |
| `fallocate` | 275–347 | 576–903 | 108–129 | 351–411 |
| filled with zeros | 106–156 | 230–534 | 42–58 | 173–197 |
| recycled | 110–171 | 357–378 | 40–74 | 157–198 |
| filled with zeros, `O_DIRECT` | 102–144 | 293–319 | 36–50 | 157–176 |

`fallocate` gains little, since the first write to each block still changes metadata. Blocks that were
written before take less than half the time. Zeros double the bytes written, so a full-grown log recycles
its files instead; a random salt for each segment keeps their old batches from counting. `O_DIRECT` was
within the noise, and would cost aligned batches and the page cache that serves lagging replicas.

## The index

An offset for each entry is 8 bytes or more: 640 MB for a log of 80 million small entries. A sparse index
with a forward scan makes each of 64 groups read the bytes of all the others. Instead each record points
to its group's previous one, and the heap holds one span for up to 512 entries.

With 9 million entries of 200 bytes in 64 groups (1.9 GiB), three runs:

| | |
|---|---|
| heap | 4.8–6.8 MiB |
| appending, with a sync for each 1,024 entries | 370,000–774,000 entries/s |
| reading one group back, one `pread` an entry | 361,000–774,000 entries/s |
| start-up | 2.4–5.1 s |

## Writing to RocksDB

The guess was that a native call for each row would dominate a write-back, so the first version built
the batch's serialized form in Java (commit 8404664). CPU time of the writing thread, in nanoseconds a
row, for batches of 5,000 random 24-byte keys with 200-byte values, five alternating runs:

| batch | median | range |
|---|---|---|
| a call for each row, unsorted | 2,583 | 2,151–2,990 |
| serialized in Java, unsorted | 2,625 | 1,738–3,077 |
| serialized in Java, sorted | 2,161 | 1,474–2,544 |
| **a call for each row, sorted** | 2,043 | 1,446–2,338 |

The guess was wrong: sorting gains about a fifth, and avoiding the calls gains nothing that shows. The
serializer was taken out.

Asking `keyMayExist` before `get` gained nothing either: a miss took about 2.5 µs against 2.1–2.3 µs,
and a hit would pay for both.

Range deletes free space without help. After a restore replaced a group of 454 MiB, the store was under
1 MiB three seconds later. So `deleteFilesInRanges`, which ignores snapshots, is not used.

## A compaction that ends in an empty file

While a harness copied 64 groups between two stores, one run ended with "the store is damaged: while stat a file for size". A node would have
stopped there. RocksDB 11.0 to 11.8 keep a compaction's table files and blob files in one list, and look up the last name in it when a blob file is finished.
Above the last level, a range deletion can begin a file of its own. If it covers nothing it is dropped, and that file has just been deleted.
Installing a snapshot makes such deletions, and so can expiry. RocksDB fixed this in its pull request 15021, which came after 11.8.1.

| option | verdict |
|---|---|
| Go back to 10.10.1 | Tried, and the storage tests passed. But it failed with "bad block contents" on two stores that 0.1.0 had written, although RocksDB's own checks list it as able to read 11.8's files. |
| Resume after the error | Not tried. The same compaction would be picked again. |
| Compact level 0 straight into the last, or never cut a compaction's output | Not tried. The first rewrites all keys each time, and the second needs their size in free space. |
| Put one key after all others into each write to a table with blobs | Chosen (`AtomicWrite.LAST_KEY`). Every compaction of level 0 then ends with a row. |

That covers the compactions that make blob files in the usual way. One between two middle levels also writes blobs while `BlobFiles` moves values, or if it meets
a file that was ingested on a nearly full disk. It could still fail, if its input ends with a range deletion of nothing. That has not been seen.
The cure is a RocksDB with the fix, which [came later](../bugs/fault-taken-for-damage.md).

## Every option, checked

After the insert hint (below), each option and call was checked against RocksDB's headers, change log
and source (11.9; the library is 11.8) for this use: no write-ahead log, atomic flush, range deletes and
several writers at once.

| option or call | finding |
|---|---|
| `disableWAL`, `atomic_flush` | Meant for each other. Flushes that RocksDB starts itself (a full memtable, the shared budget, too many range deletes, recovery from an error) take all families. A manual flush takes only those named, so ours names all. |
| Concurrent memtable writes (the default) | A batch's rows become visible together. Range deletes renew the memtable's cached list of them under a mutex, and the Bloom filter has a concurrent insert. |
| `memtable_whole_key_filtering` | Needs a size ratio, which it has. A read consults range deletes before the filter, so a filtered miss still hides older rows. |
| `memtable_max_range_deletions` | Only asks for a flush, which is atomic like the others. |
| `ttl` | Under leveled compaction it only schedules compactions. Under FIFO it would delete live rows, so the style must stay. |
| Blob files without garbage collection | Every compaction whose input refers to blobs counts their garbage, so a file goes once all of it is dead. |
| `partition_filters` | Needs the two-level index, which it has. |
| `avoid_unnecessary_blocking_io`, `bytes_per_sync`, the cache, pinning, job and file counts | They move work or memory, and change no result. |
| `get` | Returns null only for "not found"; any other status is thrown. |
| Iterators | The bound's memory must outlive the iterator, and `status` must be read at the end. `RocksCursor` does both. |
| Not to be set | `row_cache` refuses range deletes, and `enable_pipelined_write` refuses atomic flush. |

Nothing else needed changing.

## What failed

- **`memtable_insert_hint_per_batch` corrupted the memtable.** It looked made for sorted batches, and its
  documentation has no warning. But a batch keeps one hint for each memtable, which has two skip lists,
  one for rows and one for range deletes, so a hint from one was used in the other. Only concurrent
  writes use the hint, and every test had one writer. Six threads got 412 wrong reads in 9,000.
  `ConcurrentStoresTest` now writes eight groups at once against models; with the option back, the
  process aborts.
- **Retrying a flush on a full disk kept RocksDB from ever resuming.** Each attempt queued a job that
  failed after a second, and its recovery waits for all of them. A run on a small tmpfs found it. The
  retry now probes with an empty write; `FullDiskTest` keeps it so.
- **RocksDB's Java listener for background errors throws** on the reason that a flush without a
  write-ahead log gives, which its enum lacks. The listener is gone: the next write or flush reports the error.
- **A journal's first index could fall.** Seed 7688 of the crash model trimmed an entry while it was being
  carried forward, and the copy brought it back. The index now only rises. The model then passed 10,000 seeds.

## A flush that returned too soon

Reading RocksDB's `AtomicFlushMemTables` showed that it takes the memtable numbers to wait for from an unordered map,
and pairs them with the families by position. While a flush that RocksDB began by itself is under way, a manual one
can so return when that one ends. `OverlappingFlushTest` then found the last write only in memory in 18 of 60 tries.
The log could have been trimmed past the store, and a snapshot's files ingested before their mark was durable.

Flushing the catalog's family alone has no such mistake, but is not atomic with the others. Flushing twice only makes it
rarer. So `Database.flush` now waits until the catalog, which every write changes, shows the flush: 0 of 60.
