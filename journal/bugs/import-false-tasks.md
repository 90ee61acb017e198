# Rules, footers and ditto marks were imported

Topic: Import

Found by a model testing import.

**How it showed.** With exit 0, a ditto mark became a lock, so two robots claimed one pallet's tasks. The rules `:-:` and `---  ---`, a `(1 row)` among rows of one column, and a first cell's second line in a drawn table of two columns became tasks.

**Cause.** No check knew ditto marks. A rule needed `--` and no spaces. A footer needed an empty cell, or to be last. [A second line](import-drawn-first-column.md) had to fill fewer than half as many cells as the row above.

**Fix.** `:-:` is a rule where the delimiter is `|`. The others are refused by their line. A lone cell is refused only in Markdown or under psql's `+`, so the nulls of psql and mysql import as before.

**Cost.** A real Markdown row that fills one cell under a fuller row needs `--literal`. Ditto marks in a payload, and words such as `same`, are taken as written. Further lines of several cells, and those under an equally sparse row or in `sqlite3 -table`, can still pass for a row.

**Tests.** In `ImportReadingTest`: `aDittoMarkIsNoName`, `aShortMarkdownRuleIsNoTask`, `columnsThatOnlySpacesPartAreRefused`, `aShellsFooterAmongRowsOfOneColumnIsNoTask` and `aLoneFirstCellIsRefusedUnlessItsNeighboursAreSurelyNull`. `secondLinesOfTwoDrawnCellsAreRefused` is expected to fail.
