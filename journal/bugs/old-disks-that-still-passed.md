# Old data directories that still passed for current

Topic: Old, damaged and misplaced disks

Found by a model testing the storage, after [the first fix](../decisions/old-disks.md). The last two rows came from reading the code.

## How it showed

Two data volumes of three went back to a snapshot, and the machines rebooted. Both started as intact, and the group served with 0 of 30 acknowledged tasks,
although `synced` beside `node.toml` had been ahead of them.

| the old directory | cause |
|---|---|
| Was from before the upgrade | The copy was heeded only for a directory with a `synced` of its own. |
| Followed a start on an empty one, or was restored a second time | The blank disk's note replaced the copy at once. |
| Was whole, but every group had since admitted another | Only the witness knew that. |

## Fix

The file beside `node.toml` is now a `DiskHistory`: one note for each of the last twelve disks that some group has admitted, and whether all had. It is held against
any directory that it names, with or without a mark.

That must not condemn a directory to which somebody has gone back on purpose. So each note says where the log was when notes on it began, and a directory
whose notes began later outdates the copy. Two begin later: contents that were put back from `set-aside/`, and a log of an earlier release that has grown past
the point of the upgrade, which only that release can have done. No clock is involved, and it holds even if the node dies before it has renewed the copy.

## Cost

None in speed. Both files changed within 0.2.0, so there is no migration. A rollback to a snapshot from long before the upgrade is set aside at a second upgrade
if its log is still short of the first, unless the copy is deleted as the changelog says.

## Test

`OldDiskTest`. Eight of its cases fail without the fix.
