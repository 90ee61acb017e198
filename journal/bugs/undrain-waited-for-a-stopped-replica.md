# `undrain` never ended after a replica had stopped

Topic: Halts and the task board

Seen by two models testing the operator's commands, with a throw that they had planted. No release had it.

**How it showed.** A node with a [stopped replica](one-groups-throw-halted-all.md) was drained. `undrain` then waited until the node was restarted, while `status` showed nothing wrong.

**Cause.** A stopped replica never departed, so that its data would stay. It therefore outlived its seat, and kept a new replica of that group from starting.

**Fix.** It departs by the same rule as any other: once the map on its disk shows that the group has left, and no recovery has outranked its history.

**Cost.** A drain deletes the data on which the replica stopped. Copy it first if it is wanted for a bug report.

**Test.** `MoveBesideAStoppedReplicaScenariosTest`. On real nodes, `undrain` now ended in 4 s.
