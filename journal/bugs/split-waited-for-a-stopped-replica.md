# A split waited for a replica that had stopped

Topic: Moves

Suspected by a model reading the code, and then shown in the simulator.

**How it showed.** One replica of three had [stopped at an entry](one-groups-throw-halted-all.md). A move of one of its group's zones never ended.

**Cause.** A split goes on without a node that is suspected. This one ran, and never reported a copy.

**Fix.** Once a majority have their copies, such a node has the directory go on without it, after the same 30 s. When the child has served, it copies that from the others instead of waiting for its own fork.

**Test.** `SplitBesideAStoppedReplicaScenariosTest`.
