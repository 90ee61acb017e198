# A feed by prefix skipped a moved zone's last events before the move

Topic: Feeds and searches

Found by a model that tested the standbys. A zone moved to a third site while the standby's link was down, and its old site was then promoted. The zone had lost nothing, and its own feed was whole.
A reader by `zone_prefix` never got the events between the standby's position and the move, and got no 410.

**Cause.** Such a reader takes a zone's events before a split from the parent, and begins the child at the split. That assumes that both have the same history up to there. A parent that is recovered to before the split has a shorter one.
The twin is a child that is restored from an older backup than its parent's state. The reader then had events from the parent that the child had undone, also with no 410.

**Fix.** The parent tells the reader's node its place at the split, with its eras, and the reader begins the child from that *inherited* place. The child compares it with its own history, as it would any cursor.
It gives the events that only it has, and answers 410 if the reader has had some that it lacks. The place stays in the cursor until the reader reaches the child's own events. It needs level 4, since a node of 0.5.0 would send such a reader back to the parent for ever.

| option | verdict |
|---|---|
| A 410 from a parent that has repeated a split | No row says that it has, and a cursor could not show that its reader had been told |
| Compare only the two sides' numbers at the split | A recovered parent makes events before it repeats the split, and may make as many as it lost |
| **The whole place** | Chosen. It also delivers the events, where a 410 would only name their loss |

**Cost.** A parent's answer has one cursor for each child passed, and only while the reader has yet to begin one of them.

**Still open.** A reader whose first page came after the move has its place in the child already. It does not get the events that the parent has lost, and is not told.
A longer run of `FeedModelTest` also failed at seed 6,507, with this change and without it: after two restores, a place in an undone group passed in another group of that number. That is marked as a known issue there.

**Test.** `FeedExpiryTest.aSplitWhoseSidesHavePartedBeforeItSkipsAndUndoesNothingUntold` has six histories, of which five fail without the fix.
