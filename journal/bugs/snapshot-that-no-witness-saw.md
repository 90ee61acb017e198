# A disk from before a snapshot kept its vote

Topic: Commands

**Found** by the simulator, with seed 21009878 at ff414a40.

**How it shows.** A node's log stood still on a full disk. Its replica installed a snapshot, and acknowledged it. The disk was then replaced by an image from before that snapshot, without a reboot.
The witness vouched for the disk, so the replica kept its vote without entries that it had acknowledged. All of those had been stable before, and no loss was shown.

**Cause.** The witness follows the log's syncs. `GroupLog.restartAt` counted a snapshot as synced at once, so no sync lay between the image and the acknowledgement.

**Fix.** A snapshot counts as synced, and so is acknowledged, only once the log has synced again.

**Test.** `ForgetfulDiskScenariosTest.aDiskFromBeforeASnapshotLacksNothingThatWasAcknowledged`, which failed before.
