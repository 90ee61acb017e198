# The operator's commands failed when they were needed

Topic: Commands

Found by models testing the operator's tools and the clients. The last was found by reading the code.

| how it showed | cause | fix | test |
|---|---|---|---|
| An interrupted restore of all nodes could not be run again. | A directory that it had finished counted as in use. | `restoring.txt` lists the nodes that it has begun, until it ends. | `BackupTest.anInterruptedRestoreOfAllNodesCanBeRunAgain` |
| `cluster wait` gave up when two machines were off. | Each poll went to the next node, and two silent ones used up its patience. | A node's first silence does not count, and it is passed over until all have failed. | `DirectoryClientTest` |
| A command missed its one live node. | The client dials silent nodes in turn, ever more slowly, and had 3 s. | After 750 ms all are asked at once (`Contact`). | `FindingTheClusterTest.oneLiveNodeAmongManySilentOnesIsFound` |
| A changed `groups`, `retry_window` or `keep_finished` gave a stack trace and status 1. | The checks threw as if for a bug, and `groups` had none. | They name the setting, and give status 2. So does `replicas`. | `NodeTest.aChangedSettingIsAMistakeThatLosesNothing` |
| Through a tunnel, a command could act on another cluster. | Without a cluster's id it followed the map to whatever had those addresses. | It takes the id from its first answer, and connects again under that. | `FindingTheClusterTest.aCommandDoesNotFollowTheMapIntoAnotherCluster` |

**Cost.** A command that is given no cluster id makes one more connection.
