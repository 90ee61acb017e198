# One rule for the room that a whole copy takes

Topic: Full disks

A node makes a whole copy of a group in five places: for a split, for a split that a recovery repeats, for a standby, in `set-aside/`, and when a fork changes its number. Each had its own idea of room, and none asked for the size first.
They found out by filling the disk, and most then began again. Models that tested the standbys [showed four such cases](../bugs/copies-filled-the-disk.md).

## The rule

`CopyRoom` grants a copy its estimated size, beside the copies that are under way, or refuses it before a byte is written. A copy that has begun ends if other writes take the room.

| purpose | stops at | why |
|---|---|---|
| A recovery | Half of the reserve | No task of that group can be worked off until it serves |
| A split, or a promotion's fork | 8 MiB short of a low disk | As before. A promoted site is its host's own |
| A [decided split](../bugs/split-waited-for-room-for-ever.md), after a minute | Half of the reserve | It cannot be called off, and its parent waits |
| A standby | Half as much again as a low disk has, or 1 GiB more | The host's own groups need room to grow |

A more urgent copy ignores the reservations of less urgent ones, since a snapshot can take hours to cross an uplink. No reservation counts against enqueues: that would let a standby cost its host one.

## Where a fork waits

A fork is made in the write that takes its parent past the split, and the parent then purges those rows. Once that entry is applied, the fork can be neither refused nor skipped.

| option | verdict |
|---|---|
| Wait in the store, as before | It holds one of two writer threads, the 32 MiB queue of all groups' writes, and every checkpoint |
| Throw, as when tasks cannot be set aside | The replica stops until its node is restarted, and the node is the host's |
| Have the sequencer hold the entry back | It knows nothing of its followers' room, or of a keeper's |
| Hold all deliveries while the map shows a split that the state lacks | A replica that merely replays its log looks the same, and a follower's map can be older than the entry |
| Copy only the child's rows | It would need no more room than the child takes. But runs, hashes and events mix all zones, so it means a second purge that works backwards. Not built |
| **Hold that one entry before delivery** | Chosen (`ForkGate`). The entry itself says which forks it makes |

The replica then lags like any other, names the cause in its status, and hands over if it leads. It takes no more entries, which would pin the node's log.
An ordinary split waits only for the reservation, so that a restart does not stop the parent's other zones for a whole copy. A repeated split waits for the whole copy: its parent does not serve yet, and its purge would fill the queue of writes.

The cost on the ordinary path is a look at one byte of each message. The store can still fork unprepared, for the moment in which the child's number is taken between the gate and the apply.

A start deletes the copies that a crash left unfinished. Their space used to come back only once the disk was low, which no reservation would have waited for, so it is now freed at once.

## A standby's snapshots

Only the site knows a group's size. From level 4 it says so when it offers a snapshot. Before that, and whenever the estimate was too small, a snapshot that did not fit rests for 1 to 32 minutes, doubling, or for one if the room has grown.

A snapshot that is held at the site keeps all rows that the node deletes. Closing it at the standby's margin was the first idea, and would have widened another bug: a site with a low disk gave no snapshot at all.
So within that margin a snapshot is given, and is closed once the room has fallen by an eighth of what is left. A low disk that stands still thus gets its standby, and one that moves tells the keeper why not.

## What it costs

The size is an estimate from the store's files. It misses rows that are still in memory, which the check along the way covers. It counts dead values in blob files, up to as much again, so a copy that would just have fitted can be refused.

## Checks that changed

`SimulatedForks` no longer excuses a promoted keeper's unprepared fork, and fails any fork on a node without room. `RocksStoreTest` and `FullDiskTest` state the same cases through `CopyRoom`.
