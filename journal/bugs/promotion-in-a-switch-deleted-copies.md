# After a promotion in a switch, the old nodes deleted the groups that had moved

Topic: Backups, founding and recovery

Found by a model that tested the standbys on real processes. A site lost power during a switch, and was promoted. Its nodes returned, and deleted their copies of the groups that had moved. After the host's loss, the way home exited with 0 and left those groups out.

**Cause.** A site with old data is not fed, and its fence lists only the groups that the promotion took. The others belonged to neither. An undoing went by the same list.

**Fix.** All copies of the site's groups are kept until the discard. An undoing also takes the groups that the command saw waiting, and may be repeated for those that stop later.
To take them always would be simpler. But after a false alarm they serve, have no gap, and can move home with nothing lost.

**Tests.** `CustodyScenariosTest.aSiteThatWasPromotedInASwitchComesHomeWithTheGroupsThatHadMoved` and `SwitchesTest`. The planted bug is `moved-groups-are-no-old-data`.
