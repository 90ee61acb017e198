# Every rolling upgrade was taken for one over damaged locks

Topic: Halts and the task board

Found by the upgrade checks of CI, and by a model testing [the fix for such locks](older-minority-answered-from-damaged-locks.md). No release had it.

**How it showed.** In a plain upgrade from 0.3.0, writes stopped while the second node restarted, and the third was then not ready.

**Cause.** The check of a store's locks was taken to have found damage if any row was unwritten afterwards, which sound stores have too. That had cost only a hop, until the fix gave it more weight. The fix had been tried only on damaged clusters. It also took a bulk release that might do damage for one that had.

**Fix.** `LockRepair` says whether it mended anything, and only that leaves older replicas out. Such a release only has an upgraded minority relay, as before.

**Cost.** Damage that 0.3.0 does in the middle of an upgrade is not guarded against until another node is upgraded.

**Tests.** `LockRepairTest.noStoreThatRandomCommandsLeaveIsTakenForDamaged`, `DamagedLocksScenariosTest.whereNoDamageWasFoundTheReleasesMakeAMajorityTogether`, and `scripts/check-upgrade`.
