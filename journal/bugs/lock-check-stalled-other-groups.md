# After a snapshot from 0.3.0, the check of its locks stalled other groups

Topic: Halts and the task board

Known to the model that wrote [the check](released-task-left-its-lock-in-a-run.md), and then shown on real nodes. No release had it.

**How it showed.** An upgraded node on an empty disk copied 1,500,000 locked tasks from 0.3.0. It called itself stuck, another group removed it, and a write for that group took 4.4 s.

**Cause.** The check ran as the dispatcher loaded the new state, on an apply thread.

**Fix.** It is now the last step of installing the snapshot, on one of two threads that the store owns. The replica cannot depart during that step, and the store waits for those threads before it closes. A crash leaves the check to the next start.
The slowest write in the same run took 0.15 s.

**Cost.** Two threads, each with up to an eighth of the row cache while it works. A stop during the check waits for it as long as for a stalled disk.

**Test.** `FormerSnapshotTest`. It replaces an expected failure that asked a board to open without reading its backlog, which no check could do.
