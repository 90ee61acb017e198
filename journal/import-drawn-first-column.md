# A drawn cell's second line in the first column became a task

Found by a model that imported the output of `sqlite3 -markdown`.

**How it showed.** An address of two lines stood in the first column. Three rows made four tasks, with exit 0. And a row whose first cell was null was refused, though all its others were filled.

**Cause.** [A further line](import-two-readings.md) was known only by beginning further right than the row above.

**Fix.** In a drawn table, a row that fills less than half as many cells as the one above is refused, and one that fills half if it also begins further right.

**Cost.** A real row that is so sparse needs `--literal`, or an export as CSV. Further lines that fill more of a row still pass for one, since nothing tells them from a row with nulls.

**Test.** `ImportReadingTest.norIsOneInTheFirstColumn`.
