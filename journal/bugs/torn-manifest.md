# A power cut that tore RocksDB's manifest

Topic: Old, damaged and misplaced disks

Found by a model testing the storage, on ext4 with default options and a disk that kept all that it acknowledged.

## How it showed

After a power cut a node logged "the store is damaged: checksum mismatch", and set its whole log and store aside. With a majority so
affected the cluster stayed down, and putting the data back only set it aside again.

## Cause

ext4 can commit a file's new size before the new block. RocksDB's last append to its manifest then has its full length, and zeros in it.
RocksDB forgives only a manifest that is cut short, and viewq took its every "corruption" for damage. The log had a rule for a torn tail; the store had none.

## Fix

`Manifest` walks the records before RocksDB sees them. The first bad one begins a torn tail if no intact record follows, or if one of its sectors is zeros:
an append has several records, and its sectors land in any order. The tail is cut off. Anything else is damage.

Damage can imitate a torn tail, so the cut is trusted only for its result. `StoreCheck` requires every table and blob file of the earlier state,
and start-up requires that the log reaches back to it. If both hold, nothing is lost, whatever the cause. If the store fails its check, the tail is put back.

| also found | now |
|---|---|
| RocksDB silently skips from a zeroed header to the next 32 KiB, and stops at a length that passes the file's end, even in the middle of the history | Both are judged by the rule above |
| A restored store has no log behind it, so falling back would lose rows | `Staging` opens it once more, which puts all of it at the head of a new manifest |

The other files need no such rule. Tables are synced before the manifest names them, and `CURRENT`, `identity` and `map` are synced before they get their names.

## Cost

A start reads the manifest twice more, and looks for each of the store's files. No format changed.

## Test

`TornManifestTest` loses every combination of an append's sectors, and flips bits before it.
