# A keeper set the same group aside without end

Topic: Backups, founding and recovery

Found by a model that tested the standbys on real processes. Two sites kept each other's standbys. One was promoted, and one of its zones then moved to the host. The host's keeper copied that zone, set it aside, and began again, 19 times in 20 s.

**Cause.** One rule had the node copy the group, and another had it set aside any copy of the new side.

**Fix.** No zone moves in or out before the discard. That alone was expected to close it, but a move can begin before the promotion, which cannot be refused. So a node also begins no copy of a group whose old data its place keeps.

**Cost.** Such a zone has no standby until the discard.

**Tests.** `TransitionsTest` and `CustodyScenariosTest.anOldNodeBeginsNoCopyOfAZoneThatHasGoneOnToTheHost`. The planted bug is `old-node-copies-the-new-side`.
