# A recovery under load waited for room for a copy of each busy group

Topic: Full disks

Known since recoveries began to leave out the entries that are in doubt.

**How it showed.** The surviving node had more of a group than its disk had room left. The group waited for a person to add space, and could not be worked off to make any.

**Cause.** The leader sets the whole group aside with those entries, and applied them to that copy to list their tasks and events.

**Fix.** If the copy does not fit, the entries are applied to the snapshot itself, with their writes on the heap (`DraftStore`), and only the lists are written. The state needs no copy, since the recovery goes on from it.

**Cost.** Such a recovery cannot be undone by putting its copy back. What the entries did is then known only from the lists: their events, their changes of settings, and their unfinished tasks for `viewq import`. With room, the whole copy is made as before.

**Tests.** `RecoveryWithoutRoomScenariosTest`, and `RocksStoreTest.aDraftHasItsSnapshotsRowsAndItsOwnWritesAndLeavesTheStoreAlone`.
