# An import that does not guess

Topic: Tools

This replaces the made-up ids of [the first design](import.md), the marks of [interrupted imports](../bugs/import-edited-meanwhile.md), and most rules of the other `import-*` entries.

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
A first row has no title to give it away, so `Al,ID,3` / `Bob,WA,4` lost its first task. A header with one known name is now refused if that name stands above other codes of two letters, or is not first and has a number beside it. `ID,2024,2025` passes. Other first tasks with the cell `ID` are an assumption in the manual.
The sample is divided by the same parser as the table, once for each delimiter. A second, rougher splitter is gone.

## Totals

A missing id catches totals unless `--label` is given. With only the list of words, a labelled import would have taken AutoSum's `,,,11`, which the last release refused.

| rule for a sum or a caption without a word | result |
|---|---|
| None | Takes `sku,qty` / `S-1,4` / `S-2,5` / `,12` for three tasks. |
| Only numbers, and the payload's first column empty; or one cell, and two of the payload empty | No arithmetic, but it refused `note,qty` / `fragile,1` / `,2` and `id,note,colour` / `o1,,`, which 0.2.0 took, and missed a sum in the first column. Of 17 new test tables, it misjudged 13. |
| **The same shapes in any column, but only where all plain tasks fill that column, and the number could be a sum** | Chosen (`SparseRows`, `Sums`). |

The aim was to delete rules, and this brings back about 170 lines. `note,qty` / `fragile,4` / `heavy,5` / `,3` differs from the first table only in its numbers, so nothing without arithmetic takes one and refuses the other.
The verdict waits for the file's end, since one task with an empty note anywhere shows that notes are optional. A bare row right after a total or a single task shows nothing: it may be an average or that task's subtotal, and would excuse every sum in the file.

## Headings, and sums that 0.2.0 refused

Counting gaps cannot tell `Freezer,,` beside `o1,A,` from `o1,,` beside `o2,fragile,`, and for a while the test of headings was changed to fit. The cell itself can: a row's only cell is refused if it holds words
in a column where every task has a code, a number or nothing. The test has its first table again. Version 0.2.0 took all such headings for tasks. `Freezer,` among `Nut,3` and `Bolt,4` stays an assumption.

Running 33 small tables through both versions showed 14 sums that only 0.2.0 refused, of two kinds: a label such as `Order total` or `Somme` beside the exact sum, and `,5` under a single task. Both are refused again.

## The parser

FastCSV would have replaced `CellParser` and `ControlShield`. By its source, versions 4.1 and 4.2 end a quoted cell at the end of the file without an error, so one stray quote would swallow all later rows. Jackson stays.

## Tests that changed

| test | change |
|---|---|
| `InterruptedImportTest` | Deleted with the marks. `OneNodeTest.aLabelledFileThatIsEditedAddsOnlyItsNewRows` has the stronger promise. |
| Tables without `id` in `ImportReadingTest` | They get `--label` and `--header-line 1`. Without the latter all are refused, so the cases of guessed headers became one list. |
| Drawn tables, which were read in part | All are refused. |
| A row that begins with `Total`, and `sum` as a lone cell | They were read as tasks, and now need `--no-totals`. |
| Scripts on real clusters whose rows lack ids | Copies pass `--label`, and `--header-line 1` where the header names no field. Their checks are the same. |
