# The Python client hung although nodes served

Topic: The Python client

Found by a model testing the clients.

**How it showed.** A robot dialled two dead nodes for ever, though it had learned three live ones. Another lost a cluster that moved within
five minutes. Given one name for all nodes, it stayed with one that was frozen or cut off, and one bad certificate ended it.

**Cause.** A call copied the list of nodes once. Discovery ran only on a timer. A name counted as one node, and kept whichever address
accepted a connection.

**Fix.** `Rota` asks for the list at each turn, and each address of a name has a turn of its own. Answers carry the map's version, and a new
one starts a discovery. `AccessError` for TLS needs eight failures in a row, since one address may be a balancer's.

**What stays open.** A client that makes no call while all the nodes that it knows are replaced. It would have to poll, and any interval
leaves a move that is faster.

**Cost.** While the map changes, each busy client reads its zone's page every 2 s at most. Wrong TLS settings take eight handshakes to
report.

**Test.** `DiscoveryTest`, `NamesTest`.
