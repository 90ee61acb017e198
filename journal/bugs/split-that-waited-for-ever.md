# A split that could no longer finish waited for ever

Topic: Moves

Found by models testing moves, on real nodes. It is the rest of [copies that did not fit](copies-that-did-not-fit.md).

| how it showed | cause | fix |
|---|---|---|
| A disk filled after a move was accepted. The move never ended, and the other replicas' whole copies kept their space | The map could not take a split back | A replica whose copy has failed three times, a minute apart, reports that. The directory calls the split off, and every copy is deleted and compacted away |
| A node that the parent was moving to died. The split waited, even with `--force` | Only a settled group is split, and the earlier fix had let the parent take steps | Once the copies are ready, the directory calls that step off. The parent takes it again afterwards |
| By reading: a zone that was sent back to its site went on waiting for a full node of the other | A new target left the step under way alone | That step is called off too |
| By reading: a node that was drained and undrained counted as having its copy. Its fork would have held up its writes, and lost nothing | Its report outlived its seat | The map keeps only the reports of seated nodes |

On three real nodes, a move of 120 MB was called off after 122 s, and the one whole copy's space was back 8 s later. A restart of all nodes, two more moves, and restores of backups from between and after them then kept every task.

**The child's number.** Numbers can have no gaps, so it stays reserved, and the parent's next split takes it. A parent's undecided split is thus always its last, and a restore can fill the gap as it does for any unfinished split.
A recovered directory must then learn a decided split back over an undecided one of another version. It also forgets who had copies, so that it cannot decide the older split without hearing the parent's nodes.

**Rejected.**

- Dropping the split from the map: a recovered directory would learn it back from any older map.
- Calling a move off by moving the zone back, as the expected failure had it. A repeat of that command would begin a new split, and a move within a site could not be named. That test now uses the replica's report.
- Going on without the full node, as for a dead one: the new group would be a replica short.

**A lead that was tried.** Moving a zone of 100,000 queues on restarted nodes held its group's other writes up once, for 1.1 s. All counts were right, and nothing was changed.

**Cost.** An operator has two minutes to free space, and must otherwise run the command again. A healthy newcomer may have to copy the group twice. Calling off needs level 2.

**Tests.** Seven in `SplitsTest`, from `aMoveWhoseCopyDoesNotFitIsCalledOffAndHoldsNothingUp` on. The dead newcomer's now lets the group take up the directory's wish before it demands the decision.
Also `SplitWithoutRoomScenariosTest`, `RocksStoreTest.soDoesAWholeOneThatIsDiscarded`, and the random histories of `RelearningTest`.
