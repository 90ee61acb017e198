# A disk without inodes, and a stop that never ended

Topic: Full disks

Found by a model testing the operator's tasks.

| how it showed | cause | fix |
|---|---|---|
| Enqueues were taken while every flush failed, until the nodes were stuck | Only bytes counted as space | With fewer than 16 free inodes, a disk counts as having no space |
| A start failed with "no space left" | The headroom held no inodes | Eight empty files beside it are freed for a start, and taken back |
| SIGTERM had not ended the node after a minute | Each part waits for its threads, and one that waits for a disk may never end | A stop gives the parts 15 s to close, and then exits all the same. That is no worse than a crash. |

A program that takes each inode as it is freed can still make a start fail, as [with bytes](start-on-a-full-disk.md).

## Cost

One more system call each time that the free space is measured.

## Test

`FullDiskTest.aDiskWithoutInodesIsLowAndANodeStartsOnIt` and `NodeTest.aStopEndsThoughAThreadWaitsForADiskForEver`.
