# A group without a majority pinned its node's log

Found by a model testing the core on five real nodes, with 64 groups and disks of 1 GiB. Release 0.3.0 has it too.

**How it showed.** Two nodes died while their group had enqueues of 1 MB in flight. The third replica's log passed its cap and filled the disk, and other groups that needed this node answered 507 or 503.

**Cause.** Such a group cannot save its last entries, so they must be carried to the log's end before the oldest segment can go. Each group could carry only an even share of a quarter of the cap, which was 0.8 MiB here. More was allowed only for a replica that had [stopped](stopped-replica-pinned-the-log.md).

**Fix.** Past the cap, `Trimmer` also carries groups that exceed their share, one at a time. Each may have 16 MiB, or a quarter of the cap if that is less. The log must be twice the size of all unsaved entries, or the copies would be carried without end. No record is new, so this works at level 1.

**Not fixed.** A waiting group with more than that still pins the log. Carrying it in parts was not tried: by reading, a group that still runs could leave copies behind that a later carry takes for its own.
The node whose disk had reached 0 bytes stayed unready until it was restarted. This fix removes one way to get there, and not that stall.

**Cost.** One batch of up to 16 MiB for each such group, each time the log has grown by its cap. Other groups' syncs wait for it.

**Tests.** In `SharedLogTest`: `waitingGroupsKeepMoreThanTheirShareOfEntriesWithoutPinningTheLog` and `entriesOfAWaitingGroupOutlastAPowerCutAtAnyStep`. `aWaitingGroupWithMoreThanABatchOfEntriesDoesNotPinTheLog` is expected to fail.
