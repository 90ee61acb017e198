# One slow replica stopped the others

Topic: Slow nodes and links

Found by models testing replication on real nodes. It was six faults.

| how it showed | cause | fix |
|---|---|---|
| The sequencer died while the preferred node was 200 MB behind. That node took over, and claims waited up to 9 s. | Turns in a search went by preference alone. | Each report says how far the replica has delivered. One that is a second of group time behind another candidate comes last, and a second later. That covers a short log and a slow application alike. |
| In a group of three, a follower on a slow link held the other two to its pace, and a claim took 171 ms instead of 4. | Ordering waited for the first voter beyond a majority, which of three is the slowest. So it is of five with one down. | It waits for that voter only if another that is in step is slower still. |
| After a power cut, four current replicas served nothing until a stale fifth had caught up, and for ever if its disk was too small. | A wider flush's view was stable only when all whom it had counted held it. | It needs as many as that flush could not have done without (`Seating`): four in a cold start, and a majority in a recovery. That is the view that the flush would have made had the others been absent, on a log that is at least as high. |
| After a power cut, one disk whose syncs took 1.3 s kept four healthy replicas from ever resuming. | A wider flush waited for all whom it had heard, and gave up after a second. | It waits half a second for one that it can do without, unless that one showed the highest log. And a replica's patience doubles with each failed flush, up to 4 s, in case every disk is slow. |
| A group handed its sequencer's role to a disk with syncs of 0.9 s every 10 to 20 s, and stood still for a second each time. | An heir had only to be caught up. | One that holds entries 200 ms after the majority is not fit (`Punctuality`). A quiet group cannot tell, so an heir that may decline first times a write of its own. |
| With syncs of 450 ms on the sequencer alone, claims took 398 ms instead of 13 during an import. | The sequencer's window waits for its own disk, and nothing made it hand over. | After five seconds of being late each time, it hands over to a replica that was not. |

## Two reboots beside a voter that is behind

If two of five rebooted while a third was far behind, the group waited until that one had caught up. The two had current disks, but only a stable view could admit them, and that needed three voters.

The sequencer now begins a cold start itself, once its latest view has been unstable for a second although four admitted disks hold it. That is the flush that the group would
have had if the third were off, under the same rules, and the third's log is considered too if it answers. If the flush fails, an ordinary one follows.
A wiped replica cannot stand in like this, and a group of three has no disk to spare, so those still wait for the one that is behind.

Cold starts beside slower disks needed more: see cold-start-beside-a-slow-disk.md.

## Cost

If the sequencer of a group of three dies while one follower is far behind, the group waits for that follower, since it has no majority without it.
Before, it waited for it all the time. A lagging replica that is the only one to reach a majority takes over a second later.
A handover that only evens out the load takes one more sync.
Reports and handovers have a new field each, so the groups' messages are in version 3.

## Tests

`LaggardScenariosTest` and `SlowDiskScenariosTest` have a story for each.
