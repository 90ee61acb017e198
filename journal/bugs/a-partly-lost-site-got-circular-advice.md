# A partly lost site got circular advice

Topic: Backups, founding and recovery

Found by a model that tested the operator's tools on real processes. A site with more nodes than replicas lost all disks of one group, and its standby was current. `recover` named `standby promote`, which was refused and named `standby switch`, which was refused and named `promote`. Only `--start-empty` seemed to be left.

**Cause.** The refusal of a promotion took a site with any serving group for one that can switch.

**Fix.** If some groups serve and others wait, it says to stop the site's other nodes and repeat the command. Those keep their data, so `gap` lists what the serving groups did last. Promoting single groups would spare those a quarantine, but a site has one place and one standby.

**Cost.** None.

**Test.** `LostHostTest.aSiteThatHasLostSomeGroupsIsPromotedOnceItsOtherNodesAreStopped`.
