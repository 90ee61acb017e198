# A site stopped watching a node that had restarted

Topic: Commands

Found by a model that tried to break [an earlier fix](holder-unwatched-by-its-site.md), on real nodes.

**How it showed.** A robot held a site's task through a node outside that site. The node was restarted, and later froze with the robot's timely `complete`. The task and its lock went to a second robot.

**Cause.** A node reports to another site only for the zones of its holders, and it kept those in memory.

**Fix.** It saves them in `holder-zones`, within 200 ms of a zone's first claim, and reads them as it starts. Release 0.3.0 ignores the file.
Reporting to all sites after a restart would need no file. But after one rolling restart every site's requeues would then wait for every node's failure.

**Cost.** One small synced write for each new zone. A site goes on watching such a node for as long as that keeps its disk. A node that loses its disk, or dies within those 200 ms, is watched again from its holder's next command.

**Test.** `OtherSitesTest.aRestartedNodeStillReportsToTheSitesOfItsHolders`.
