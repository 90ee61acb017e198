# `can-stop` said yes while another node's disk had stalled

Topic: Commands

Found by a model testing the operator's tools. The rest was found by reading the code.

**How it showed.** One of three nodes had a frozen disk. For about 9 s `viewq can-stop` allowed stopping a second, which stopped every group.

**Cause.** `/ready` looked at the stall, but `/v1/node` gave each replica's own status, and a replica keeps its vote until a view removes it.

**Fix.** While a node is stuck or stopping, all its replicas are reported as not ready, with the reason. Besides:

- `status` and `can-stop` check which node answered. One that had taken another's address counted for both.
- `status` names the nodes whose disks are low.
- IPv6 addresses are printed with brackets, and `can-stop` takes any spelling of a host.

**Cost.** `status` makes one more request of each node. A slow or idle disk needed [a second fix](can-stop-beside-a-slow-or-idle-disk.md).

**Tests.** `NodeTest.aStalledNodeReportsNoReplicaReady`, `CanStopCommandTest`, and in `AdminCommandsTest`,
`aNodeThatAnswersAtAnothersAddressDoesNotCountForIt` and `statusNamesTheNodesWhoseDisksAreLow`.
