# An import that does not guess

This replaces the made-up ids of [the first design](import.md), the marks of [interrupted imports](import-edited-meanwhile.md), and most rules of the other `import-*` entries.

## The problem

With exit code 0, `import` lost a first task (`Dock,pick` above `D4,pack` passed for a header), and invented tasks from a subtotal and from a drawn cell's second line.
A finished import of three rows, run again with a fourth, made seven tasks. Fourteen earlier entries had each added a rule for one such file, and each rule had a counterexample with the same bytes.
The file does not say which rows are tasks, or which task a row is.

## Ids

| id of a row that has none | why not |
|---|---|
| A hash of the whole file, with a local mark against edits | Any edit makes every row new. The mark, 259 lines, did not reach another machine or outlast a finished import. |
| A hash of the row and its count among equal rows | Today's order is dropped as a repeat of yesterday's equal one. |
| A label and the row's number | An inserted row takes its neighbour's id, and is dropped. |
| **A required label, the row, and its count among equal rows** | Chosen. A changed row counts as new, which nothing but an id can prevent. |

Equal rows are counted in a table of 64-bit keys. Two unequal rows that share a key only skip a number, since the id has its own 96 bits of SHA-256.
The first version hashed the payload's bytes. A model that tested it saved a file again with `jq -c`, and every row was added twice. The id now takes the 64-bit hash of the payload's meaning, by which the cluster compares too.
`madeUpIdsNeverChange` pins the ids, so that a later release finishes an interrupted import.

## Headers

The header is the first row that names `id`, `payload`, two fields, or a column that an option names. The plan was to pass over whatever stands above it.
That loses rows: in `Bob,WA` / `Al,ID` / `Cy,OR`, Idaho is the header. So a title may fill half as many cells at most. The reverse, a title `ID:,4711`, would make a task of the real header, so a later row that names as much is refused too.
The sample is divided by the same parser as the table, once for each delimiter. A second, rougher splitter is gone.

## Totals

A missing id catches totals unless `--label` is given. With only the list of words, a labelled import would have taken AutoSum's `,,,11`, which the last release refused.
One rule without arithmetic keeps that: a row of only numbers that leaves the payload's first column empty. It also refuses `note,qty` / `fragile,1` / `,2`, which has the same shape as `sku,qty` / `S-1,4` / `,12`. `--no-totals` settles it.
With `--label`, a bare sum that stands in the payload's first column is a task.

The same model found that `Freezer,,` and `Printed by J. Smith,,` pass for tasks, since their text stands in the column `id`. A row of one cell that lacks two of the payload is now refused.

## The parser

FastCSV would have replaced `CellParser` and `ControlShield`. By its source, versions 4.1 and 4.2 end a quoted cell at the end of the file without an error, so one stray quote would swallow all later rows. Jackson stays.

## Tests that changed

| test | change |
|---|---|
| `InterruptedImportTest` | Deleted with the marks. `OneNodeTest.aLabelledFileThatIsEditedAddsOnlyItsNewRows` has the stronger promise. |
| Tables without `id` in `ImportReadingTest` | They get `--label` and `--header-line 1`. Without the latter all are refused, so the cases of guessed headers became one list. |
| Drawn tables, which were read in part | All are refused. |
| Five tables that begin a row with `Total`, or have a lone number after a gap, and `sum` as a lone cell | They were read as tasks, and now need `--no-totals`. |
| Scripts on real clusters whose rows lack ids | Copies pass `--label`, and `--header-line 1` where the header names no field. Their checks are the same. |
