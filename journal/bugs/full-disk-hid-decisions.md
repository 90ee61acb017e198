# A full disk hid that an operation was decided

Topic: Full disks

Found by a model testing the clients on full disks.

At the reserve, the retry of an enqueue that had expired, been aborted or been superseded got `disk_full`, which tells its client to go on retrying. With hardly any room, `resolve` of a finished operation got `overloaded`.
A superseded Worker was also refused before its session was looked at, so it never heard of its successor.

The two gates let only the retries of applied writes pass. They now ask one question, `StateMachine.storesNothing`, which is true of any write or `resolve` whose ID is settled for good.
A session that the replica does not know is left out: it may only be too new, and its write would then be applied.

Each such request still takes an entry in the log, as a retry does.

Test: `DiskGateTest.soIsEveryRequestAboutASettledOperation`.
