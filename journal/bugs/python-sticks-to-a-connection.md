# The Python client stayed on a useless connection

Topic: The Python client

Found by models testing the clients and reading the code.

**How it showed.** Behind a TCP balancer it retried for ever at a node that was cut off. Behind an HTTP balancer, or when a NAT forgot the
connection, a ready task waited for nearly the whole of a claim's wait.

**Cause.** The "next node" was the same pooled connection. Pings go on another connection, so they prove nothing about the claim's.

**Fix.** At an address that is not known to be a node's own, connections that fail or are silent are dialled anew, and a waiting claim is
sent again every 5 s. A connection has TCP keep-alive while it awaits an answer. It then also closes with a reset, so that the kernel cannot
deliver an abandoned opening after the next one.

**Cost.** Behind a balancer or with `discover=False`, a waiting claim has two connections, of which one is new every 5 s.

**Test.** `BalancersTest`, `LinksTest.test_a_connection_is_probed_and_closes_with_a_reset_only_while_it_is_busy`.
