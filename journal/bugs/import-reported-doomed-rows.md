# An import succeeded with rows that would never be done

Topic: Import

**Found by** a model that ran a shift from the command line.

**How it showed.** Fifty packs that waited for recalled picks were "added", with exit code 0, and were all cancelled. A recalled wave was imported again while robots still held five of its picks.
Those counted as "there already", and were cancelled with their packs as soon as the robots stopped.

**Cause.** An enqueue's answer says neither that a new task was cancelled at once, nor that a held one is to be cancelled.

**Fix.** `import` reads the rows that are held, and the tasks outside the file that rows wait for, each with up to 200 of its predecessors. It then follows `after` through the file from every task that is cancelled, about to be, or dead.
It names those rows and exits with 3, as it now does for a dead row. `enqueue` reads its own task in the same way.
New fields in the answer would have needed level 2, and would not have shown a step that waits for a doomed one.

**Cost.** One read for each held row, and for each row that is named or counted. The API's answer is unchanged, so other programs must read the task to learn the same.

**Tests.** `ImportOutcomeTest`.
