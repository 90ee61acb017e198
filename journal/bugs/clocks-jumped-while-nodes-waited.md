# Wall clocks that jumped while nodes waited erased results

Topic: Leases, sessions and time

Found by a model testing the core.

**How it showed.** After a power cut, two of three nodes started with right clocks and waited for the third. Their clocks then jumped two days ahead. A retry 17 s after its original got 410,
and a completed task's id was enqueued again. The same followed a jump while restarted nodes could not meet, if the power then failed.

**Cause.** Until it followed an epoch, a rebooted replica read the wall clock anew for each report, though its monotonic clock showed the jump. No waiting replica kept its anchor on disk current.

**Fix.** `RestartClock` takes the lower of two readings: the wall clock now, and the wall clock at the start plus the monotonic time since. It moves the anchor with each jump that does not count.
A clock that starts before the log's last entry, as without a battery, is known to be wrong, so it is followed as before and its correction counts. No format or message changes.

**Cost.** A clock that starts behind, but after the group's last entry, and is corrected during the wait, looks to its replica like a right clock that jumps. One that resumes from a time saved at shutdown can do that.
Its correction no longer counts. If most clocks do so, results, sessions and finished ids last longer by at most the outage, as they already did if the correction came after the group had met.
Time for which a rebooted machine is suspended during the wait is lost too.

**Not fixed.** A clock that starts before the last entry and then jumps too far ahead is still believed.

**Tests.** In `RetryWindowScenariosTest`, `afterWallClocksJumpedAheadWhileRebootedNodesWaited` and `afterWallClocksJumpedWhileRestartedNodesWaitedAndThenThePowerFailed` fail without the fix.
`afterWrongWallClocksWereCorrectedWhileRebootedNodesWaited` guards the opposite case.
