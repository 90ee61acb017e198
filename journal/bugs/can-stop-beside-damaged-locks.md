# `can-stop` said yes to a restart that made a group wait

Topic: Commands

Found by a model testing the upgrade of a group [whose locks 0.3.0 had damaged](older-minority-answered-from-damaged-locks.md).

**How it showed.** With one node of three upgraded, `can-stop` let the second stop. The group then served nothing until that was back.

**Cause.** Such a group needs a majority on one release, and `can-stop` counted the replicas of both.

**Fix.** An upgraded node's checkup lists the groups that it knows to be damaged, with their older replicas. For those, `can-stop` counts only the release that has more replicas left.

**Cost.** No order of restarts avoids the wait, so a script that loops on `can-stop` stands still at the deciding node. The answer says why, and to upgrade that node while devices are idle, which also keeps 0.3.0 from acting on the damage during the stop. The command of 0.3.0 still says yes.

**Tests.** `AdminCommandsTest.aGroupWithDamagedLocksNeedsAMajorityOnOneRelease` and `CheckupsTest`.
