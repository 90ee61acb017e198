# A restart in the middle of a split stopped the whole group

Topic: Full disks

Found by a model that tested [the gate before a fork](../decisions/room-for-copies.md), on three real nodes, two of them with disks of 600 MiB. The gate had brought it.

**How it showed.** Two replicas had made their copies for a move, and enqueues then took their disks to low. Both restarted, which deletes the copies. The split was decided, and each was refused a new copy for want of about 10 MiB. All of the parent's zones answered 503 until space was added.

**Cause.** A split's copy must leave the whole reserve and 8 MiB, while enqueues may go on beside it until only the reserve is left. A decided split cannot be called off, and a group that waits at the gate cannot be worked off.

**Fix.** Once the copy for a decided split has been refused for a minute, and the child does not serve, it may take half of the reserve, as a recovery's does. The entry then waits for the whole copy, since the store would otherwise hold the parent's writes for a waiver.
The minute spares the reserve of a lone replica without room: the others have the child serve, and it then needs no fork.

**Cost.** The group still waits for up to that minute, and its nodes refuse enqueues until the purge. If another program has taken more than half of the reserve, it waits for an operator.

**Test.** `SplitWithoutRoomScenariosTest.aDecidedSplitWhoseCopiesWereLostTakesThemFromTheReserve`.
