# Damage that RocksDB's own check does not find

Topic: Old, damaged and misplaced disks

Found by models that flipped bits in a node's files. The causes were checked in the source of RocksDB 11.14.

| one bit flips in | what happened | cause | fix |
|---|---|---|---|
| A Bloom filter | The node halted at every start, and called its store intact | `VerifyChecksum` reads a partitioned filter's index, but not its partitions | The full check also opens each table with a filter policy |
| A table's version | Every start was refused, as for a newer release's data | The version is judged before the footer's checksum | Only versions 8 to 14 count as newer. No single flip gives one |

Taking a second report for proof of damage was rejected. RocksDB also reports its own faults as corruption, and those could strike every replica.

A wrong guess: no checksum covers a blob file's header, so a check of its compression was added. Its test then passed without it, because RocksDB compares that byte with each key's own copy. The check was taken out again.

`FlippedBitTest` shows both bugs, and covers blob files too.
