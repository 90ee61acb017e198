# A split's copy that did not fit stopped other groups

Found by a model testing moves.

| how it showed | cause | fix |
|---|---|---|
| A move of 520 MB was accepted with 324 MB to spare | Blob files were shared out by each group's part of the keys, so the group was taken for 46 MB | That part is weighted by 16 samples of the group's large payloads (`PayloadShares`) |
| Other groups' enqueues got `disk_full` for minutes | The copy ran into the reserve, and its deleted rows kept their space | It stops before the disk is low. Its rows are then flushed and compacted away |
| A forced split filled a disk, and another group stood still | A fork without a copy waited out the full disk | Once the child serves elsewhere, a fork without room is given up, and the replica starts empty |

A fork may not be given up sooner. If every replica did so, the parent would purge the only copy of the moved zones. So one without room waits up to 10 s for that word, and then goes on as before.

A move that no longer fits still cannot be called off. It is tried again each minute, and ends once there is room.

The tests are in `RocksStoreTest`.
