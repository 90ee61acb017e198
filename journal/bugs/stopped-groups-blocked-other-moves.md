# Groups without a majority kept other groups from being rebuilt

Topic: Moves

Found by a model testing the operator's commands.

**How it showed.** Seven nodes, three replicas. A dead node was replaced while another was down. The groups that served on two copies got no third for as long as that one stayed away, and the new node was idle.

**Cause.** A node receives two replicas at once. The directory gave those turns out by group number, knew nothing of who serves, and never took one back.

**Fix.** The newcomer reports a group whose sequencer has not called it in 5 s, or has been silent for a minute since (`ArrivalWatch`), if another group awaits its turn.
A group that may only be slow or out of reach [gets longer](turns-that-go-round.md).
The directory calls that move off. The group gets no further turn until it has taken the new wish up, which shows that it serves again.
A newcomer that has a whole copy, but is not yet the recruit, keeps its turn: that copy would be deleted, and may be the last.

**Cost.** Each two stopped groups still delay a node's other arrivals by 5 s. A copy that is called off begins again. The report is a new message within peer protocol 4; the map's format is unchanged.

**Test.** `NodeTest.groupsWithoutAMajorityKeepNoOthersFromANewNode`, `ArrivalWatchTest` and `EditorTest.aStalledMoveGivesItsTurnToAnotherGroupAndEndsLater`.
