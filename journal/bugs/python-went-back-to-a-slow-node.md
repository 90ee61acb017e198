# Behind a balancer, the Python client went back to a slow node

Topic: The Python client

A model that tested the clients' fixes found it, before any release had it.

**How it showed.** Behind HAProxy in TCP mode, one node's answers were delayed by 0.6 s. The client hedged once, and another node won. Every later call then took about 650 ms, where the client of 0.5.0 took about 30.

**Cause.** [A copy that loses keeps its connection](../decisions/no-dial-for-lateness.md). It ends after the winner, and the pool hands out the connection that came back last. With one address for all nodes, nothing else tells the two apart. The client then learned 0.6 s as its usual answer time, and hedged no more.

**Fix.** A loser's connection goes to the end of the pool. That costs nothing. The HTTP recipe kept to the winner in the same run.

**What remains.** For 30 s after a dial in vain, a client with one address takes an answer that is less than a second late for a busy cluster's, and does not look for another node.

**Test.** `LatenessTest.test_behind_a_balancer_the_next_call_takes_the_winners_connection`.
