# Large claims used up a small disk's reserve

Topic: Full disks

Found by a model testing the storage.

## How it showed

One node on 400 MiB was filled with tasks that had names of 200 bytes, and index pages of their own. Claims of 1,000 then stopped the drain in about half the runs,
with RocksDB repeating "Compaction too large" or "Cannot clear hard error". Nothing was lost.

## Cause

Such a claim counted as 4 MiB, but writes about 70 MiB of pages and undo records. All of that comes back within seconds: with pauses of 6 s, the free space
returned to 138 MiB each time. But claims waited only for results to expire, and there were few. So the next went ahead, until a compaction met a full disk.
From then on RocksDB starts none unless twice its input is free, and its Java binding cannot clear that error.

## Fix

- Claims also wait while the room is below four times the rows and pages that are not yet merged into the last level. That limit is at most the reserve, and at
  most 128 MiB, so nothing changes from 8 GiB on, where a merge can take minutes.
- A claim in flight reserves 64 KiB a task for pages, as far as the node has room to reserve. So a large one goes alone, and is never refused for that.

The first attempt did not hold back what lasts, such as large results. The gate takes room for those as room for anything, so claims still passed.

## Cost

On a small disk that is full, claims get `overloaded` for a second or so after a large one. Fewer claims of over 64 tasks are in flight when the disk has little room.

## Tests

`ReserveTest`, and `DiskGateTest.aClaimWhoseIndexPagesCouldTakeTheRoomGoesAlone`.
