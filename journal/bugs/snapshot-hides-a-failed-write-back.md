# A snapshot hides a failed write-back

Topic: Old, damaged and misplaced disks

Found by a model reading the code.

## How it showed

It was not seen on real nodes. A broken invariant in the write-back before a snapshot or a backup only failed that copy, and the node went on with a cache that was half written.

## Cause

The write-back ran in a stage of a future.

## Fix

It runs directly on the dispatcher's thread, where a failure stops the node. The other stages there only freeze the store or belong to a restore, whose failed commit already stops it.

## Cost

None.

## Tests

`RebuildTest.aFailureToWriteBackForASnapshotReachesTheThreadWhichStopsTheNode`.
