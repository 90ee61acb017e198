# One slow replica stopped the others

Found by models testing replication on real nodes. It was six faults.

| how it showed | cause | fix |
|---|---|---|
| The sequencer died while the preferred node was 200 MB behind. That node took over, and claims waited up to 9 s. | Turns in a search went by preference alone. | Each report says how far the replica has delivered. One that is a second of group time behind another candidate comes last, and a second later. That covers a short log and a slow application alike. |
| In a group of three, a follower on a slow link held the other two to its pace, and a claim took 171 ms instead of 4. | Ordering waited for the first voter beyond a majority, which of three is the slowest. So it is of five with one down. | It waits for that voter only if another that is in step is slower still. |
| After a power cut, four current replicas served nothing until a stale fifth had caught up, and for ever if its disk was too small. | A wider flush's view was stable only when all whom it had counted held it. | It needs as many as that flush could not have done without (`Seating`): four in a cold start, and a majority in a recovery. That is the view that the flush would have made had the others been absent, on a log that is at least as high. |
| After a power cut, one disk whose syncs took 1.3 s kept four healthy replicas from ever resuming. | A wider flush waited for all whom it had heard, and gave up after a second. | It waits half a second for one that it can do without, unless that one showed the highest log. And a replica's patience doubles with each failed flush, up to 4 s, in case every disk is slow. |
| A group handed its sequencer's role to a disk with syncs of 0.9 s every 10 to 20 s, and stood still for a second each time. | An heir had only to be caught up. | One that holds entries 200 ms after the majority is not fit (`Punctuality`). A quiet group cannot tell, so an heir that may decline first times a write of its own. |
| With syncs of 450 ms on the sequencer alone, claims took 398 ms instead of 13 during an import. | The sequencer's window waits for its own disk, and nothing made it hand over. | After five seconds of being late each time, it hands over to a replica that was not. |

## What stays open

If two of five reboot while a third is far behind, the three voters flush at once, and their view needs the one that is behind. The two come back with current disks,
but only a stable view can admit them. The sequencer would have to notice that, resign, and have the next flush be a cold start although it has a majority of voters.
That was not attempted, for want of time to test it. The group waits until the third has caught up, and nothing is lost.
`LaggardScenariosTest.twoRebootedReplicasStandInForAVoterThatIsBehind` is expected to fail.

## Cost

If the sequencer of a group of three dies while one follower is far behind, the group waits for that follower, since it has no majority without it.
Before, it waited for it all the time. A lagging replica that is the only one to reach a majority takes over a second later.
A handover that only evens out the load takes one more sync.
Reports and handovers have a new field each, so the groups' messages are in version 3.

## Tests

`LaggardScenariosTest` and `SlowDiskScenariosTest` have a story for each.
