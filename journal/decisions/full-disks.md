# Draining a full cluster

Topic: Tasks and storage

## Problem

Three nodes had a tmpfs of 1 GiB each. Tasks of 4 KiB were enqueued until `disk_full`, and 16 devices then only claimed and completed.
The first release took 223,232 tasks, completed 42,758, and stopped for good. Restarts did not help. One node then held:

| where | MiB | why |
|---|---|---|
| Table files | 889 | The completed tasks, about 170 MiB, were still there. Nothing pushed their deletions down to them. |
| Results | 105 | Each claim's result copies its payload. |
| Log | 4 | It had given back what it could. |

The reserve of 102 MiB was also smaller than one compaction: a node had 0 MiB free before the drain had begun, while the others had 127.
Once a flush has failed, RocksDB takes no write until a memtable's worth is free, and deletions are writes.

A drain only moves bytes from tasks to results. So with dead rows reclaimed it needs little room, whatever the retry window.
Claiming and requeuing really adds bytes, and has to be slowed.

## What was built

The machine was shared and heavily loaded, so times say little. The parts were not measured apart, except as told below.

| part | what it is for |
|---|---|
| Files, memtables and compactions sized by the disk | A compaction fits in the reserve. |
| `Reclaimer` | Dead rows become space when it is needed. |
| `SpaceWatch` counts each write as it is made; `DiskGate` reserves the worst case of each operation in flight | Sampling free space every 100 ms is too late for claims that store hundreds of MiB a second. |
| `Reserve` stops operations in the order of their harm | Empty claims, cancels and completions outlast the claims that fill the disk. |
| `OverflowGuard` | A small disk is not protected by admission, since the majority does not wait for it. |

| run | result |
|---|---|
| 1 GiB, 4 KiB tasks, window 60 s | All 175,360 completed, with at least 182 MiB free at each sample. |
| 128 MiB, 200 bytes, window 600 s | All 312,000, before any result had expired. |
| 64 MiB, 16 bytes, window 600 s | All 411,000, likewise. |
| 1 GiB, 100 MiB of large tasks claimed and requeued, window 20 s | About 3,000 requeues for each window and slice. All 6,230 empty claims of two bystanders succeeded. |
| One disk of 256 MiB, 500 MiB enqueued and then cancelled | The node gave the group up, and had rejoined when the last cancel was answered. |

The price is capacity on small disks: 1 GiB takes 685 MiB of payloads, where it took 872.

`viewq bench --rate 30000`, run alternately, took 464, 317 and 292 CPU-seconds for a million operations before, and 338, 281 and 250 after.
The load average was 85 to 140 on 32 cores and the figures fell from run to run, so this only rules out a large cost.

## Options and wrong guesses

| option | verdict |
|---|---|
| Refuse enqueues when any replica is low | Not built. One log file on one machine would stop the warehouse, and a node that was down while the others filled would still need a way back. |
| One fixed limit for claims | Not built. If another program has taken the room, no result will expire, and only claims can free anything. So the limit follows the size of the results. |
| The same limit for all groups | One group's requeue loop would stop every group for a whole window. With 16 as the weight of a group's own results and no floor, a quiet group still stalled after 8,125 small tasks, and 32 groups that all began quiet filled two disks of three. With a floor of a quarter, a weight of 4, and reserving before asking, the 32 drained, and a quiet group finished a smaller load of 6,000. |
| Let `SstFileManager` put off compactions that might not fit | Built and taken out. It goes by a compaction's input, so it refused the one that would delete a dropped group, over a hundred times. A range of finished tasks would have met the same. Giving it a Java logger also crashes the process. |
| Stop only the small node's log | Not enough. Claims that are already logged are tiny, and applying them filled the disk within half a second. Deliveries now stop too, and narrow as the room shrinks. With 32 groups claiming 4 MiB at a time on 256 MiB, a lagging node filled up in one run of two before that narrowing went down to one entry, and in none of two after it. It is still possible. |
| Ingest a snapshot in one call | Its files landed in level 0, 48 at once, and one compaction would have needed the snapshot's size again. They now go eight at a time. |
| Let a blank replica redo a short log | 2,500 tasks of 250 KB make few entries. The node redid them, filled up and gave the group up again. The choice of a snapshot now goes by bytes too, also after a flush. |

At first a replica withdrew whenever it lacked a stable entry. That keeps every acknowledged entry, but says only who once held it, not who can
vote now. When withdrawals became a fault of the seeds, 1 of 1,500 left a move with three voters for six seats. Scripts then showed two more ways to
a group that only `viewq recover` could restart: of three replicas, one had just lost its disk; or the roster was shrinking through two seats.
A rule in the replica alone cannot see these, since its log lags by definition. So the sequencer now decides.

With the disks filled to the last byte by another program, the nodes restarted and completed 12,524 of 25,600 tasks in four minutes,
faster with each window, starting from the 6 MiB that each log gave back. Holding the whole reserve as a file would do better, at the cost of writing up to 4 GiB of zeros.
