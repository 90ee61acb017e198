# `gap` exited with 0 and omitted a group that a split had made

Topic: Backups, founding and recovery

Found by a model that tested the standbys of 0.5.0.

## How it showed

A zone had got its own group long before the site was lost. That group's old disks were gone, and its parent's were not. `gap` said that the old nodes had changed no task, and exited with 0, though a confirmed one was lost.

## Cause

A child without old disks was excused whenever the map gave it a parent in the same promotion, on the guess that it had never run.

## Fix

Each old disk says how many splits its state has applied, and `SplitLineage.sourceAmong` excuses a child only if an ancestor, as read, still owns its zones. A node of 0.5.0 does not say, and so excuses nothing.

By reading, a repeated promotion that finds more groups waiting makes a second fence, and `gap` and the report listed only that one's groups. They now take all fences of the place. And a replica that keeps its seat may now leave its last entries out, so it no longer counts as a disk that was read.

`GapTest.tasksAreFoundWithoutTheirEventsAndALostDiskOfAnOldSplitIsADoubt` shows the first.
