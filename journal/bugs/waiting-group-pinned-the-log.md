# A group without a majority pinned its node's log

Topic: Full disks

Found by a model testing the core on five real nodes, with 64 groups and disks of 1 GiB. Release 0.3.0 has it too. It is still open.

**How it showed.** Two nodes died while their group had enqueues of 1 MB in flight. The third replica's log passed its cap and filled the disk, and other groups that needed this node answered 507 or 503.

**Cause.** Such a group cannot save its last entries, so they must be carried to the log's end before the oldest segment can go. Each group could carry only an even share of a quarter of the cap, which was 0.8 MiB here. More was allowed only for a replica that had [stopped](stopped-replica-pinned-the-log.md).

**The attempt.** Past the cap, `Trimmer` also carried groups that exceed their share, one at a time and up to 16 MiB each. The script then passed, and so did 10,000 seeds of `LogCrashTest`. But one of its own new tests failed, and there was no time to trace that, so it was undone. The test later proved to be at fault: it released entries without recording them as saved. The change is commit 65ba8449, and no tester has tried it.

Carrying in parts was not tried: by reading, a group that still runs could leave copies behind that a later carry takes for its own.
The node whose disk had reached 0 bytes stayed unready until it was restarted.

**Test.** `SharedLogTest.aWaitingGroupWithMoreThanItsShareOfEntriesDoesNotPinTheLog` is expected to fail.
