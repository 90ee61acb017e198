# An import did not name a row far behind a dead task

Topic: Commands

**Found by** a model that tested the [naming of such rows](import-reported-doomed-rows.md).

**How it showed.** A row that waited 249 steps behind a dead task gave exit code 0. At 150 steps it gave 3.

**Cause.** Each task outside the file had a search of its own, which was cut off at 200 predecessors so that a chain would not be read once for each step. `enqueue --after` had the same bound.

**Fix.** One search serves the whole file, reads each task once, and has no such bound (`Predecessors`). `enqueue` searches until its `--timeout`, and says so if that was not enough.

**Cost.** A round trip for each unfinished step of a chain, and heap for its id. Behind 20,000 steps, on a busy machine, `import` took 16 s and `enqueue` 11.

**Tests.** `ImportOutcomeTest.aRowFarBehindADeadTaskIsNamed` and `anEnqueueFarBehindATaskThatIsBeingCancelledSaysSo`.
