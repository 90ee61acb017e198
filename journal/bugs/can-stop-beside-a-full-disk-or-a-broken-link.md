# `can-stop` said yes beside a full disk, or a broken link

Topic: Commands

Found by a model testing the operator's tools.

**How it showed.** Another program had filled the disk of one node of three, and all requests still succeeded. `can-stop` allowed stopping a second node,
after which none did. And while two nodes could not reach each other, it allowed stopping the third, which joined them. No group served after that.

**Cause.** The [checkup](can-stop-beside-a-slow-or-idle-disk.md) asked only whether the log syncs, which it does on a full disk too, in space that
it has set aside. And a replica is ready if it reaches its present sequencer, which says nothing of the replicas that would remain.

**Fix.** A checkup reports a low disk as trouble, and lists the neighbours that its node suspects. In each group `can-stop` counts only replicas that all
reach each other, leaving out first the one with the most broken links.

**Cost.** It errs towards no: if all disks are low, and in a group of five that could go on through one node that joins the rest.

**Tests.** `SmallDiskTest.aCheckupFindsThatTheDiskIsLow`, `NodeTest.aNodeNamesTheNeighboursThatItCannotReach`, `CheckupsTest` and
`AdminCommandsTest.theOnlyNodeThatJoinsTheOthersCannotStop`.
