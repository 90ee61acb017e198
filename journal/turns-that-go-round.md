# Moves that cannot reach their new node take turns without end

Found by a model testing [the turns at a new node](stopped-groups-blocked-other-moves.md), before any release had them. It is fixed in part.

**How it shows.** A node is added, and its link to one old node is blocked. Every group serves and nothing is lost, but the moves stop, as they did before. Now four groups also swap their two turns, with twelve views a minute each.

**Cause.** The new node calls off a group that has not called it. A group that serves takes that up at once, and turns go by group number, so it is next again.

**Fixed.** `ViewqMovesStuck` went by the map's version, which now kept rising. It goes by the number of moves that are left. A case in `monitoring/alerts.test.yml` shows it.

**Open.** A group that was called off should get the last turn. That has not been tried. Doubling the wait for each repeat was weighed, but groups without a majority would then hold the others up for longer and longer.

The same tester found that a drain off disks with syncs of 1.5 s moved 2 of 32 replicas in 193 s, where it had moved 14: such a group needs over 5 s to call.
Doubling the wait only for a group that took the call-off up, and so serves, should mend both. That has not been tried either.

**Tests.** `EditorTest.aMoveThatWasCalledOffGoesAfterThoseThatHaveHadNoTurn` and `ArrivalWatchTest.aGroupThatHasShownItselfToBeOnlySlowGetsLonger` are expected to fail.
