# Old disks, and a damaged last batch, after a reboot

Topic: Replication and failover

Known from the design, and found again by reading the code. Most of it is closed; the rest is argued here.

## How it showed

Only the witness knew how far a log had got, and a reboot clears it. An old copy of the data directory, or one whose last batch was damaged, then started as intact.
A cold start outvotes one such disk, or two if all five replicas answer. More could roll back acknowledged work.

## Fix

The evidence now outlives a reboot. `SyncMark` is the file `synced`, which names the last synced batch. It is written after the batch is durable, so it is never ahead of an intact log.

| file | durable | shows |
|---|---|---|
| `synced` in the data directory | Within about 100 ms, and at a stop | Damage to the last batch, or an old `log/` |
| `synced` beside `node.toml` | Within about a second, and at a stop | An old data directory, as from a snapshot of the data volume |

[old-disks-that-still-passed.md](../bugs/old-disks-that-still-passed.md) has the rules for the second.

## What remains

**An image of both directories, and a reboot.** The machine is then bit for bit one that lost power when the image was taken, and that must resume by itself.
Only other machines can know better. The cold start asks them for their logs, and their heartbeats [expose the image](../bugs/two-images-undid-confirmed-work.md) if they have seen it since. The same holds for an image of the data
directory that is less than a second older than the crash, for a node that cannot write its own directory, and for a disk that this release has never run on or that
twelve others have followed.

**Damage to batches that were synced in the last 100 ms or so before a power cut.** Take the disk just before a batch's sync returns, with one sector not yet
landed, and the disk just after, with that sector then lost. They are the same, and the first must not count as damage. Only a second durable write between the sync and
the answer could tell them apart. That would put two syncs, one after the other, into every answer. It was not taken, since the loss needs a power cut and then
damage to just those sectors, on more disks than a cold start outvotes. Truncation is caught even in that window, unless the segment had grown.

That argument covers a sector that goes back to its former bytes. It does not cover a flipped bit, which could in principle be told from a tear. Three ways were weighed, and none was built:

| way | why not |
|---|---|
| A checksum for each sector | A sector of a recycled segment that did not land holds any bytes. So every sector of the file must carry its own checksum, in the midst of the records, and each read must take them out. That is a new log, and it still misses the lost sector. |
| Call it damage if no sector is zeros | Segments could not be recycled, so every byte of the log is written twice. And on a disk that tears within a sector, one power cut would set aside every replica. |
| Look for one bit that explains the batch's checksum | One torn batch of 1 MiB in 500 has such a bit by chance. Sound disks would be set aside far more often than bits flip in that tenth of a second. |

## Cost

See [log-cut-short.md](../bugs/log-cut-short.md). A busy node also syncs one small file a second in its own directory. Whoever means to go back to an old copy of a data directory must delete `synced` beside `node.toml`, or put the data back once it has been set aside.

## Test

`OldDiskTest`, and `StartupTest.theMarkShowsAfterARebootThatABadLastBatchIsNotTorn`. Expected to fail: `OldDiskTest.anImageOfBothDirectoriesIsSetAside`, and
the two of `StartupTest` on a batch that was synced just before a power cut.
