# A drawn cell's second line in the first column became a task

Topic: Import

Found by a model that imported the output of `sqlite3 -markdown`.

**How it showed.** An address of two lines stood in the first column. Three rows made four tasks, with exit 0.

**Cause.** [A further line](import-two-readings.md) was known only by beginning further right than the row above.

**Fix.** In a drawn table, a row that fills less than half as many cells as the one above is refused too.

**Tried.** Taking a row that begins further right if it is mostly filled, since its first cell may be null. A reviewing model showed that two cells of two lines then made a false task, so that was undone.

**Cost.** A real row that is so sparse needs `--literal`, or an export as CSV. So does one whose first cell is null. Further lines that begin in the first column and fill half of a row still pass for one, since nothing tells them from a row with nulls.

**Test.** `ImportReadingTest.norIsOneInTheFirstColumn`.
