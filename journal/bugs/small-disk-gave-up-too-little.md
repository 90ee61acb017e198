# A node whose disk was too small gave up too little, too late

Topic: Full disks

## The problem

Three nodes, one with a disk of 128 MiB. 48 producers enqueue 192 MB into 64 groups, and then cancel all of it. The small node should give
replicas up, and rejoin once they fit. On a busy machine it hung in 4 of 22 runs, and in the one run that was made before this change.
Its disk had no free byte, and three minutes later it had "given up" 20 replicas and freed nothing.

That run's log shows the order of events. The node paused with a third of its reserve left. Five seconds later compaction had won back a
little, so it went on. All groups then wrote their backlog and applied what they had logged, and 300 ms later the store's flush failed for lack
of space. From there nothing could help: dropping a replica needs a log record and a flush before it frees anything.

## Causes

1. **The pause gathered entries.** It stopped the log's writer, and replicas refused entries only above a bound. Each drop record had to go
   behind what had gathered, and writing it emptied the queue, so that they gathered again: 1 to 4 MiB for each replica that was given up.
2. **The room left out what was logged but not applied.** It subtracted the bytes logged since the last checkpoint began. But a checkpoint covers only
   what has been applied, and deliveries are slowed on a low disk. So the store was owed tens of MiB that nobody counted.
3. **One replica every ten seconds** is 4 MiB of the 30 that were lacking. Each small gain ended the pause, and the backlog took more than had been won.
4. **Replicas that had been given up were copied again at once,** down to half of the reserve, which is next to the point of pausing.
5. **The bound on unsynced entries came from the heap** alone, and was about as large as all the room that was left.

## What was done

| change | why this and not another |
|---|---|
| Replicas refuse entries for the whole pause, and the log has no pause of its own | With nothing gathering there is nothing to hold back. This deleted the log's `paused` and its exception for drop records. The node now reports itself stuck because it is paused, not because a write happens to wait. |
| Unsynced entries take at most a sixteenth of the room | It changes nothing on a disk with over a few hundred MiB of room. |
| On a low disk the room subtracts all entries that the store has not saved | Counting them walks the log's index, so it is not done where space is ample. |
| A step gives up enough to end the shortage, and the pause lasts until the disk is about as well off as the others | |
| An empty replica copies nothing while the store keeps the disk low, if its sequencer says that the group can spare it | See below. |
| A drop may use `store/headroom` | The last resort, if the disk is full all the same. |

The least free space during a run, in MiB, measured every 5 ms:

| build | runs |
|---|---|
| 0.2.0 | 0, and hung (one run) |
| All but the counting of unsaved entries | 3.0; 5.4; 6.8; 1.5; 1.4; 5.3 |
| With it, at all times | 4.3; 7.3; 7.7; 7.7; 6.2; 3.9 |
| With it on a low disk only, as it is now | 30 runs: 0 to 11.5, median 7.6 |

In those 30 runs, three at a time on 32 cores with a load of 21 to 44, the node always rejoined. One of them filled the disk, gave up all 64 replicas,
and came back. The other changes were not measured one by one.

## What did not work, or was wrong

- **Trusting the replicas' sizes.** RocksDB estimates a key range by its blocks, and a group of 40 large payloads has fewer keys than one block holds. So one
  group seemed to hold everything, and "enough" was still one replica. Each further step of a pause now takes at least twice as many as the last.
- **Doubling the patience** after each step, for the sake of large stores, made that case slower still. The wait now grows with the bytes to be freed.
- **Reporting the node stuck at once.** Under a burst the room swings by 20 MiB in 100 ms, and five pauses in two seconds each moved its sequencer roles. It waits the usual second.
- **"Fetch nothing while the disk is low"** cannot be taken literally. An outdated replica must try, since its own dead tasks may be what keeps the disk low. A founding, a cold
  start of three and a move each need a replica that is empty. The sequencer's word that a replica can be spared, which already allowed giving it up, excludes just those cases.
- **Ending a failed copy's rest when the disk stops being low** would loop, because the failed copy is what made it low. The rest was long only where an attempt had been blocked by a full disk, so it is unchanged.

## Cost

A node gives up more replicas than it strictly must, and a group whose data would fit only into that node's reserve stays one replica short.

## Tests

`SmallDiskTest.soDoesOneThatAllItsGroupsOutgrowAtOnce` had not ended after five minutes on 0.2.0. `FullDiskTest.aGroupIsDroppedFromAFullDisk` and `SmallDiskScenariosTest` cover the last two changes.
