# RocksDB's own faults were taken for damage

Topic: Old, damaged and misplaced disks

Found by reading the code, after a harness had met one such fault ([storage.md](../decisions/storage.md#a-compaction-that-ends-in-an-empty-file)).

## How it showed

RocksDB 11.8.1 fails a compaction whose last file comes out empty, with "No such file or directory". The node marked its disk as damaged, and started blank.
A data path with an emoji also ended in "the store is damaged", which a model testing the commands found.

## Cause

Any error with those words, and any "corruption", counted as proof of damage. RocksDB uses both for its own inconsistencies, which may strike every replica alike.
The words were also the C library's, and so depended on the locale, as did the test for a full disk.

## Fix

| finding | now |
|---|---|
| The compaction | RocksDB 11.14.0 has the fix. `AtomicWrite.LAST_KEY` no longer has that job. It stays for its other one: without it, small flushes each got a blob file (`BlobFilesTest.smallFlushesShareABlobFile`). |
| A file is not found while the node runs | The node stops, and marks nothing. Each start looks for every file that the manifest names, and only a missing one is damage. |
| RocksDB reports corruption while the node runs | The node leaves `store/suspect` and stops. The next start reads the whole store, and is blank only if that fails too. |
| A full disk | `Libc` compares with the C library's own text for the error numbers, in whatever language. RocksDB has a code for it. |
| A path beyond U+FFFF, which RocksDB's binding would misspell | It is refused before anything is made. |

RocksDB still parses one fraction in the process's locale, and its Java binding has no other way to set it. The launcher fixes the locale.

## Cost

After a report of corruption, the next start reads the store up to the damage, or all of it. A fault that RocksDB repeats now stops the node each time, with its data kept.

## Test

`EmptyOutputTest`, which fails with 11.8.1. In `NodeStorageTest`: `corruptionThatASecondReadingDoesNotConfirmSetsNothingAside`,
`aFileThatCannotBeFoundIsDamageOnlyIfItIsStillMissingAtTheNextStart` and `aPathThatRocksDbWouldMisreadIsRefusedAndNothingIsMade`.
