# A keeper that left during a switch deleted the only copies

Topic: Backups, founding and recovery

Found by a model that read the code, and shown on real processes. A site's node was replaced during a switch, and its heir had yet to start. At the switch's end it deleted all 24 copies. The host was then lost.

**Cause.** `Standbys.placed` awaited no heir while switching, and the end of the switch dropped all former keepers.

**Fix.** The end of a switch drops only those at the new place, where the replicas have all that they had. The others stay until every keeper is filled. A drain, which can wait, is refused during a switch. The rule is in [custody of copies](../decisions/custody-of-copies.md).

**Test.** `SwitchesTest.aKeeperThatIsReplacedInASwitchStaysUntilItsHeirIsFilled`.
