# A group without a majority pinned its node's log

Topic: Full disks

Found by a model testing the core on five real nodes, with 64 groups and disks of 1 GiB. Release 0.3.0 has it too.

**How it showed.** Two nodes died while their group had enqueues of 1 MB in flight. The third replica's log passed its cap and filled the disk, and other groups that needed this node answered 507 or 503.

**Cause.** Such a group cannot save its last entries, so they must be carried to the log's end before the oldest segment can go. Each group could carry only an even share of a quarter of the cap, which was 0.8 MiB here. More was allowed only for a replica that had [stopped](stopped-replica-pinned-the-log.md).

**A first attempt.** Past the cap, `Trimmer` also carried groups that exceed their share, one at a time and up to 16 MiB each. The script then passed, and so did 10,000 seeds of `LogCrashTest`. But one of its own new tests failed, and there was no time to trace that, so it was undone. The test later proved to be at fault: it released entries without recording them as saved. That change is commit 65ba8449. It would still have left a group with over 16 MiB.

**Fix.** Past the cap, any group is carried in parts, as a stopped one was, and the log no longer needs to be told which have stopped. It begins only if all unsaved entries together are under half of the log.
Carrying in parts had been thought unsafe for a group that runs, since it could leave copies behind that a later carry takes for its own. But its next entry discards them. Without one they are still true, so a later carry may join them.

A second try carried only groups whose last entry was not in the newest segment. A test showed that a log without traffic then stays large, which is just the state of a full disk.

**Cost.** A busy group whose checkpoint is late can have one part of 1 MiB read in vain, before its next entry ends the carrying.

**Tests.** In `SharedLogTest`: `aWaitingGroupWithMoreThanItsShareOfEntriesDoesNotPinTheLog`, which was the expected failure, `aGroupThatSavesOrWritesWhileItIsCarriedKeepsItsEntries` and `manyWaitingGroupsAreCarriedByTurnsAndTheLogThenRests`.
The tests of stopped groups no longer announce the stop. `entriesThatAreCarriedInPartsOutlastAPowerCutAtAnyStep` therefore grows the log with unsaved entries, so that its power cuts still fall within the carrying, which it asserts. 2,000 seeds of `LogCrashTest` passed.
