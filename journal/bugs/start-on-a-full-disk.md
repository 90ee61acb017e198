# A node did not start on a full disk

Topic: Full disks

Found by models testing the storage, the commands and the upgrade.

| how it showed | cause | fix |
|---|---|---|
| With `/tmp` full or `noexec`, a node exited at once | Each start unpacked RocksDB's and Netty's native libraries there | The build unpacks them into `lib/native`, and the launcher loads them from there. That serves the checkout, the archive and the image. |
| The second start on a disk that stayed full failed | The first deleted all of `store/headroom`, and the other program took what was left | A start frees only what it lacks, and takes it back once the store is open and again at a stop. The file also grows with the disk, as the manifest does. |
| The first start after 0.1.0 failed on a full disk | 0.1.0 kept no headroom | The log's spare segment is deleted before the store is opened. What the start does not use of it becomes the headroom. |

## Cost

The archive is larger by the three libraries. The headroom takes 1/512 of the disk, from 2 to 64 MiB.

## What remains

The space must be the node's to use once it is freed. A program that grabs it within the start's second or so, or root's files in ext4's reserved blocks, can still make a start fail.
So can a disk of 0.1.0 whose log had no spare. The node then says "no space left", and loses nothing. RocksDB cannot open for writing without making files,
and no call hands freed blocks to one program. `FullDiskTest.aNodeStartsThoughItsHeadroomHasBeenTaken` is expected to fail.

Two more things were tried, and neither is kept.

| case | change | result |
|---|---|---|
| The freed space is taken | RocksDB's `reuse_manifest_on_open` and `optimize_manifest_for_recovery`, so that a start needs no new manifest | The start then fails at RocksDB's options file, which it writes at each opening |
| The node was killed in an entry that had spilled 47 MiB | Free all of the headroom before the old rows are put back | With 2 MiB of it, the group still waited after 30 s. The old rows have no bound, so no fixed amount of disk or memory is enough |

## Test

`FullDiskTest`: `aNodeStartsAnyNumberOfTimesOnADiskThatStaysFull` and `aNodeThatHasKeptNoHeadroomStartsOnAFullDisk`. `scripts/check-archive` runs a secure node with no temporary directory.
