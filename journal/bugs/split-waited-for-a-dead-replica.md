# A split waited for a dead replica

Topic: Moves

Shown on real nodes by a model testing moves. A replica died while the group was being copied. The split waited for its copy until an operator forced it, and blocked drains meanwhile.

The directory cannot tell which nodes are down. So a node that has its copy now watches the others. If a majority have copied, and all the rest have been suspected for 30 s, it reports their copies too.
Sending the forced command instead was rejected, since a late copy of that could begin a new split. The report has its old format, so this works at level 1.

The cost is that of a forced split: the absent node later forks without a copy, or needs a snapshot.

Test: `SplitScenariosTest.aSplitGoesOnWithoutAReplicaThatStaysDown`.
