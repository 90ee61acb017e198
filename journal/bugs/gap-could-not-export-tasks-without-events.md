# `gap` could not export tasks whose events had expired

Topic: Backups, founding and recovery

Found by a model that followed leads from reading 0.5.0. Another found the false alarm.

## How it showed

A site was dark for longer than `keep_events`, and booted before its uplink was back. It dropped its events within seconds. Its disk had a confirmed task that the standby lacked, and `gap` could neither list nor export it.

The other way round, a group that had only been quiet for that long before the gap made `gap` exit with 4, though the list was whole.

## Cause

`gap` found tasks only by their events, and judged the list by the oldest event that was kept.

## Fix

If events may have expired, the old node also lists all its unfinished tasks (`UnfinishedPage`), and the command compares each with the new side. That costs one read at the host for each task of the backlog, and only then. A task from before `COMPLETE-AT` that is unfinished only on the new side is listed as `ended`. Tasks that were both enqueued and finished in the expired span are still not listed, so the exit code stays 4.

A task that the host has finished and forgotten looks missing too. Once a site is resumed, those from before `COMPLETE-AT` go to a file of their own.

`LaterEvents` now looks at the last expired event, which its block still has. That needs no stored field. If the oldest kept event begins a block, about once in 256 times, the doubt remains.

`GapTest.tasksAreFoundWithoutTheirEventsAndALostDiskOfAnOldSplitIsADoubt` and `LaterEventsTest` show it.
