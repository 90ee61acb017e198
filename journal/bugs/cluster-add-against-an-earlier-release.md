# `cluster add` blamed the directory for an earlier release

Topic: Commands

Found by a model testing upgrades.

**How it showed.** Against a healthy cluster of the build `6ff92d9`, `viewq cluster add` said that the directory gave no answer.

**Cause.** Those nodes lack `GET /v1/cluster/founder`, and a 404 only sent the command to the next node.

**Fix.** If every answer was 404, the command says that the nodes seem to run an earlier release. It still tries all of them first, since another program may have a dead node's address.
It does not go on without that page: a node of this release could not join such a cluster.

**Cost.** None.

**Test.** `DirectoryClientTest.aRequestThatNoNodeKnowsIsNotBlamedOnTheDirectory`.
