# A replica forgot in a restart that it needed repair

Topic: Halts and the task board

Found by a model trying leads on repairs, in the simulator. No release had it.

**How it showed.** Two replicas had lost a tie and waited for room to set their states aside. They restarted while the right one was down, and both served their wrong states.

**Cause.** Only a replica that was outvoted stored a verdict. Likewise, by the code, a verdict that 0.3.0 had stored was excused only by a sign in the state, which a rise of the level or a copied state removes. A restart just then would have stopped the node for good.

**Fix.** Every repair begins by storing a verdict that says it is explained. And an upgraded majority no longer waits for the digests of [older replicas that it leaves out](older-minority-answered-from-damaged-locks.md).

**Cost.** If the winner's disk is lost before anybody has copied it, a restart no longer lets the others serve. Their states are in `set-aside/`, and can be put back.

**Tests.** `WrongZonesScenariosTest.aTieThatWasLostIsRememberedAfterARestart` and `DamagedLocksScenariosTest.anUpgradedMajorityRepairsItselfWithoutTheOlderNodesWord`.

## A repair on a low disk

This was tried on real nodes. The replica waits, says why, and is repaired once there is room, also after a rise of the level and a kill. Nothing was answered wrongly.
It does not vote while it waits, so a group that needs it waits too. That stays. To vote it would have to keep entries on its low disk without bound, or apply them to its wrong state, from which a split would make a new group.
`aReplicaVotesWhileItHasNoRoomToSetItsStateAside` is expected to fail.
