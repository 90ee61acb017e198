# `init` made a cluster that could not serve

Topic: Commands

Suspected by a model reading `init`, and then shown on a real node.

**How it showed.** One node with 4,096 groups became ready after 30 to 70 s on a busy machine. It then kept taking itself for stuck, and an opening got 503 a hundred times in a row.
With 2,048 groups it served, at half a second for four operations, and with 1,024 at a quarter.

**Cause.** One thread ticks each of a node's replicas every 10 ms, and had no time left.

**Fix.** `init` refuses more than 1,024 replicas for each node, and says how many nodes or groups would do. `--for-restore` is exempt, since it must have the backup's groups.
Existing nodes start as before, and `cluster drain` and `remove` do not check it.

**Cost.** A cluster that is to grow to hundreds of nodes needs more of them from the start: 20 for 4,096 groups of five.

**Test.** `InitTest`.
