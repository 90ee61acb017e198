# A balancer's check that turned a partial outage into a total one

Topic: The API

Found by a model testing the clients behind a load balancer.

Three of six nodes died, and half of the groups kept their majority. Each survivor had a replica of a stopped group, so all failed
`/ready`, which the manual told balancers to check. A zone that served throughout got nothing through the balancer.

One check served two purposes. `/ready` says that a node has caught up, which a rolling restart must wait for, so it keeps its meaning.
`/serving` fails only if none of the node's replicas is ready, or it is stuck or stopping. A node passes requests for its other groups on.

The cost is that operators must change their balancer's check. `NodeTest.aStoppedGroupDoesNotTakeTheServingOnesFromBehindALoadBalancer` shows it.
