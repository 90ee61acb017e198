# After a hiccup, a device under a new address waits for seconds

Topic: The Python client

A model that tested the clients' fixes found it. It is open.

**How it showed.** All nodes were frozen for 0.7 s. About 12 s later the clients' open connections were made dead, as by a new address, while new ones worked. Each figure is one run, on a busy machine.

| seconds until the answer | Python client | HTTP recipe |
|---|---|---|
| After the hiccup | 2.0; 1.2 | 4.0; 3.2 |
| Without it | 0.5 | 3.9 |
| 0.5.0, after the hiccup | 1.05; 0.17 | 0.43; 0.24 |

**Cause.** [A late answer is no reason to dial](../decisions/no-dial-for-lateness.md), and neither client tells a dead connection from a busy node. The Python client is patient for 30 s after a dial in vain. The recipe always is, and by its second copy the pause has doubled.

**A fix to try.** A busy node's kernel still acknowledges a request, so one that is unacknowledged could justify a dial at once. That needs a call of each system's own, and a run of the whole fleet to show that no storm returns.

**Test.** `LatenessTest.test_known_issue_after_a_vain_dial_a_dead_connection_passes_for_a_busy_node`.
