# A directory that was recovered at level 1 took forgotten nodes for removed

Topic: Backups, founding and recovery

Suspected by a model reading the code, and shown in a test.

**Cause.** The directory took no level from the maps under `--cluster`. A map of level 1 cannot list skipped numbers, so all that such a map had skipped counted as used, and a forgotten node among them was refused for good.

**Fix.** The directory takes the level from those maps too, unless a node answers whose release is too old for it. If it must stay at level 1, it takes only the revocations of a map that has skipped numbers, and `recover` asks for the upgrade.

**Cost.** Such a map first has all nodes asked for their release, which takes a few seconds if some are silent.

**Test.** `RelearningTest.aMapOfTheFirstLevelTakesNoForgottenNodeForRemoved`.
