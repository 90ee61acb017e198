# A split kept twice the room for finishing its tasks

Topic: Moves

Found by a model testing the operator's tools, on real nodes. No release had it: it came with [the room for finishing](a-drain-used-up-the-reserve.md).

| how it showed | cause | fix |
|---|---|---|
| After an accepted move of a million small tasks, all enqueues got 507 for 52 s, on disks that were 95% free | Both sides kept room for all tasks, until they had deleted the other's | Each side counts the split-off tasks by their queues, and leaves their part out |
| After a recovery to before a split, the same lasted for good | The backup counted all tasks again, and was not set aside while the disk was low | The same, and a copy is set aside unless the reserve itself is near |
| A wiped node beside two of 0.3.0 never copied its last groups, at 92% free | It turned low and they did not, so it took its disk for too small | It too postpones copies only near the reserve |

Counting that room in a move's check would have refused moves that fit, and mended only the first.

**Cost.** A group that has been split goes through its queues' index as it loads.

**Tests.** `SplitTest.neitherSideKeepsRoomForFinishingTheTasksThatItHasYetToDelete`, and the check of `isNearItsReserve` in the storage's `FullDiskTest`.
