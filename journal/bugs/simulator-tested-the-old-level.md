# The simulator tested the level that no new cluster has

Topic: Commands

**Found** by models reading the simulator. Every scripted scenario, and every seed with sites, began at level 1. Nothing showed that the workload's verbs ever succeed, and a test of the board had already passed for that reason with two halts in it.

**Fix.** Scenarios begin at the highest level, but for `LevelScenariosTest` and `WrongZonesScenariosTest`, which are about the first. Three seeds in four do too, with or without sites. Upgrades now go from level 1 to level 2, as a real one does, or from 2 to a made-up 3.
`Effect` lists what the verbs must achieve: a claim must get a task, and an operation with `where` must change one. `SeedsTest` demands each in all three kinds of seed, and so does a range of 100 seeds or more.
All were reached. The rarest, a release with `where`, came in 278 of 601 seeds. Devices now also read locks, and give `after` to tasks without ids, which `StepsChecker` learns from the replies.

## Tests that passed by their seed

| test | cause | now |
|---|---|---|
| `BusyFollowerScenariosTest`: 12 of 600 trials took over its 40 ms, and it ran 20 | A tenth of processes draw a slow apply thread, as its follower had. One pass could then take 100 ms, which is not the wait for a tick that it looks for | The follower has the usual speed, the limit is the same, and it runs 600 trials. It passed 16 seeds of 16, and failed 4 of 4 without the turn that it guards |
| Two of `LongLinkScenariosTest` failed with 7 seeds of 12 | Their setting-up raced with the role's rightful return | That handover is held back from when it could rightly come |
| `aHubThatLagsBySecondsLeadsSoon` passed with 11 seeds of 12, with [its bug](lagging-hub-waited.md) | The followers had not delivered the last write, and lagged too | It runs both as it was, and with time for them to deliver it |

A model that read these changes found five checks slightly easier. The last two of the table were then tightened, as it shows. So was `StepsChecker`: it passes over a task only if no client has heard its id, and an unanswered step has its queue, tag and lock. The other two were [restored later](../decisions/three-checks-restored.md).

## Not found

`SecureClusterTest` once failed on two busy cores, as `status` reached too few nodes. It passed 15 runs of 15 on two cores of a machine at a load of 65 to 200. Sixteen more, four at a time on those cores, were stopped after 130 s without a result.
`status` gives a node 2 s, TLS handshake included, which a starved one can miss. That guess [proved right](status-blamed-the-cluster.md).
