# A replica that waits for a fork's room keeps another from returning

Topic: Full disks

Found by a model that tested [the gate before a fork](../decisions/room-for-copies.md), on nine real nodes. It is still open.

**How it showed.** One keeper of three lacked room for a split in a promotion's gap, and the parent served on the other two. One of those restarted. The group then served nothing, though both ran, until the third had room.

**Cause, by reading.** A replica that waits at the gate answers its sequencer, and takes no entries. While another is away, the sequencer logs a view of itself and the waiting one, which never becomes stable. It proposes no view after an unstable one, and does not resign while a majority answers.

**Why it is open.** Letting that replica take the entries only moves the wait to where its backlog is full. The sequencer would have to flush again once a voter outside its unstable view has caught up. That changes the protocol, and was not tried.

**Test.** `UnluckyPromotionScenariosTest.aKeeperThatWaitsForRoomKeepsAnotherFromReturning` is expected to fail.
