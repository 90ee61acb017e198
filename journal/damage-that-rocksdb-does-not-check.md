# Damage that RocksDB's own check does not find

The first kind was found by a model that flipped bits in a node's files. The others were found by reading the source of RocksDB 11.14.

| one bit flips in | what happened | cause | fix |
|---|---|---|---|
| A Bloom filter | The node halted at every start, and called its store intact | `VerifyChecksum` reads a partitioned filter's index, but not its partitions | The full check also opens each table with a filter policy |
| A table's version | Every start was refused, as for a newer release's data | The version is judged before the footer's checksum | Only versions 8 to 14 count as newer. No single flip gives one |
| A blob file's compression | RocksDB returned compressed bytes as the row, or failed at every read | No checksum covers that header | Each start compares it with the table's compression |

Taking a second report for proof of damage was rejected. RocksDB also reports its own faults as corruption, and those could strike every replica.

Each start now reads 14 bytes of every blob file. A header that is damaged while the node runs, before RocksDB opens that file, is found only at the next start.

`FlippedBitTest` shows all three.
