# A keeper on a wrong data path passed for empty

Topic: Backups, founding and recovery

Found by a model that tested [the rule for heirs](a-rebooted-keeper-passed-for-older-than-its-heir.md) on real processes. One of two keepers was off while the site worked. The site was destroyed, the other keeper booted without its volume, and the standby was cut to one keeper. Back on its disk, that keeper deleted its copy, and the promotion had 100 of 200 confirmed tasks.

**Cause.** There are two, and only the first is fixed. An heir counted as level with a former keeper that answered and showed no copy. A keeper on a wrong path answers so, as does one that is installing a snapshot. And a node that is still a keeper fills its empty disk from the stale one, and then shows the same as its heir.

**Fix.** If a former keeper shows no copy, the heir must have caught up with the site, as it must if that keeper is silent. This protects a keeper that was being retired before it came up on the wrong path, since that begins no copies.

**Cost.** If the site is lost and a former keeper really has nothing, that keeper is not released before the site returns or its old data is discarded.

**What remains.** The run above still loses its tasks, since the standby was cut after the empty disk had been filled. To close that, a release must name the disk that it was judged by. And if one of the keeper's own groups admits the empty disk meanwhile, the real disk is set aside whole, and a promotion does not look there.

**Test.** `CustodyScenariosTest.aKeeperOnAWrongDataPathStillWaitsForAStaleHeir`. The test beside it, of a keeper that has filled a wrong path, shows what remains.
