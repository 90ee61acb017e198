# Blob files

Topic: Tasks and storage

## The problem

Runs, hash pages and blocks of finished tasks are large values, so RocksDB keeps them in blob files and compacts only their keys. That left three faults.

- Each flush made a file for each table: 17,280 a day, whatever their size, where about 1,250 may be open.
- A file stays until its last value is dead. The remedy moved all live runs at once when half were dead, and nothing moved hash pages.
- The level after 0 could hold 256 MiB, so it held all the keys, and every fourth flush rewrote them.

RocksDB offers one tool: a compaction can move the live values out of the *oldest* files. It cannot choose the emptiest, or join only the newest.

All figures are single runs on 32 shared AMD EPYC cores, at a load average of 20 to 90. Bytes and counts are exact. Times are rough.

## The number of files

A throwaway program gave one table a day's flushes of 64 KiB each, over 64 groups, and deleted nothing.

| option | files | bytes written for each stored | µs to ask for the table's size and its dead bytes | µs for a random read | ms to open |
|---|---|---|---|---|---|
| A file for each flush | 17,280 | 1.6 | 1,084 | 55 | 573 |
| The same, but the oldest are joined when there are more than 256 and one for each 2 MiB | 808 | 16.7 | 11 | 19 | 507 |
| **That, and values wait in level 0 for 16 flushes** | 659 | 3.4 | 10 | 30 | 197 |

Joining alone is dear, since it must go through the large old files to reach the small new ones. Waiting alone would still make a file every 80 s.
Waiting also writes each value twice, so `BlobStart` turns it off while a table's flushes are large enough for a file each.

Two guesses were wrong, both for a single group that only appends. RocksDB moved its level-0 files down untouched, values and all, until level 0 was
given a compression of its own. It then compacted them one at a time, since they did not overlap, and a trickle of 4 KiB was written 58 times. A key that all flushes share mends that.

## Compression, and pages that die young

`scripts/bench-apply -Dshape=warehouse -Dpayload=40 -Drate=30000 -Dbacklog=10000000 -Dfinished=5000000`, with payloads of random base64. The tables are independent, so two runs gave all rows.

| table | option | MB |
|---|---|---|
| `RUNS`, stored after the load | LZ4 | 703 |
| | **Zstandard** | 531 |
| `ARCHIVE`, written in all | LZ4 | 327 |
| | **Zstandard** | 199 |
| `HASHES`, written in all | Pages always wait in level 0, so that some die there | 1,702 |
| | **Blobs at once** | 1,044 |

Waiting was expected to pay for hash pages. But those that die youngest never leave the heap, and too few of the rest die within 80 s.

## Dead values

Freeing a byte takes moving as many live ones as there are to each dead one. So the dead may be as many as the live while the disk has room, and down to an eighth as it fills.
A move takes the oldest files only as far as that gains most for each byte written, and at most 256 MiB of live values. It rewrites all keys, so it may take twice their size if that is more.

An eighth is too much for a drain: on a full disk of 1 TB, the finished tasks would have used up the reserve before that much was dead. That came from reading the rule, not from a run.
Once the reserve is in use, 64 MiB is the limit.

## 200 million tasks on 24 GB

The reserve was 4 GiB and 64 bytes a row, or 17 GB for this backlog. The 64 bytes are mostly results, which a small disk must hold all at once. A large one gets them back after ten minutes, so the
allowance now ends at the reserve's limit. What lasts is the finished task, 21 bytes against the run's 53, so only tiny tasks need more. The limit is 2 GiB again on a disk of 32 GiB.

The same command with `-Dbacklog=200000000 -Dfinished=36000000 -Ddisk=18500000000`, which is an hour of the warehouse load with 2 GB less than such a disk leaves beside the log and the reserve:

| MB | after the load | after 18 minutes | after 60 |
|---|---|---|---|
| `RUNS` | 10,690 | 11,363 | 12,743, of which 1,718 dead |
| `HASHES` | 3,163, of which 1,043 dead | 4,015, 1,961 | 3,580, 1,114 |
| `ARCHIVE` | 0 | 216 | 723 |
| `RESULTS` | 3,971 | 770 | 730 |
| Files | 604 | 915 | 1,395 |
| Bytes written for each task | 159 | 897 | 1,040 to 1,350, as the space ran out |

With a small backlog it is 500 bytes. Of the 897, 377 were `ROWS` and `INDEXES`, which hold under 50 MB each but had their last level rewritten after every four flushes.
After every twelve, an operation wrote 183 bytes instead of 193 with 5 million tasks, and 415 instead of 840 with a priority for each task. It cost the apply thread 3 to 7% more, which is within the noise, but is what
more filters should cost. So `INDEXES` waits for twelve and `ROWS`, which is read far more, for eight. The deep run was not repeated with that.

## Not built

Files of our own could be appended to across flushes, keep pages of different lifetimes apart, and be emptied in the order of their waste. They would spare at most the moves and the second
write of small flushes: by the figures above, 1 to 2 MB/s of a node's 20 while the disk has room. They would need their own syncing before each flush, pinning for snapshots and accounting of deletions.
