# A split's copy that did not fit stopped other groups

Topic: Moves

Found by a model testing moves.

| how it showed | cause | fix |
|---|---|---|
| A move of 520 MB was accepted with 324 MB to spare | Blob files were shared out by each group's part of the keys, so the group was taken for 46 MB | That part is weighted by 16 samples of the group's large payloads (`PayloadShares`) |
| Other groups' enqueues got `disk_full` for minutes | The copy ran into the reserve, and its deleted rows kept their space | It stops before the disk is low. Its rows are then flushed and compacted away |
| A forced split filled a disk, and another group stood still | A fork without a copy waited out the full disk | Once the child serves elsewhere, a fork without room is given up, and the replica starts empty |

A fork may not be given up sooner. If every replica did so, the parent would purge the only copy of the moved zones. So one without room waits up to 10 s for that word, and then goes on as before.

A move that no longer fits still cannot be called off. It is tried again each minute, and ends once there is room.

Two more were mended later, by a model that took up this fix's expected failures:

| how it showed | cause | fix |
|---|---|---|
| A group whose few largest payloads had most of its bytes was taken for small | The samples missed them | Each group sums up its large payloads, beside its room for finishing. The samples remain for older releases' tasks. Enough samples would be thousands of reads for each group, on the ordering thread |
| Replacing the nodes whose disks were too small did not end a move | A group could not leave its nodes from the order of a split on | It can until the split is decided, which already waits for a settled group and for the newcomers' copies. On real nodes, such a move ended 7 s after the second of two full nodes was replaced |

A copy that is whole keeps its space while it waits for the others. Giving it up would need a report that takes back the node's word, since a fork without a copy holds up the group's writes.

The tests are in `RocksStoreTest`, `FinishingSpaceTest` and `SplitsTest`. Both expected failures had to change. The store's now passes it the sum. The other asked that the group be among the first two to move, and now asks that it arrives, and that the split then ends.
