# First tasks and totals that had a second reading

Topic: Import

Known from the manual, or found by a model that tried exports of psql, sqlite3, PowerShell and pandas. `ImportReadingTest` has each case.

| what happened | cause | fix |
|---|---|---|
| `move,item,north` above other words was taken for the header | One usual word was proof | In a table with no digit, half the headings must be usual ones |
| A closing `,12` under 4 and 5 became a task | A total had to add up, and does not once rows are removed | A last row is refused if it is the first to lack a part of the payload, and has only numbers that exceed those above |
| `2 Count,,2` and `A-17,A-17 Total,5` became tasks | A row that held the value anywhere was a task | Not if the label stands in that value's place |
| psql drew a cell's second line as a row, which became a task | Nothing marks it for sure | Below a rule in a table of bars, a row that begins further right than the one above, or [is sparse](import-drawn-first-column.md), is refused |
| pandas' JSON Lines were refused for `"priority": 1.0` | Only tables took a zero fraction | Lines do too. The HTTP API is unchanged |

The cost: a table of words alone, such as `name,city,country`, needs `--header-line 1`, and such a last task needs `--literal`, even if its numbers are only ascending order numbers.

## What cannot be closed

Each has an expected failure. The lines are counted, as the header or as a row.

- **A first task that reads as a header.** `Dock,pick` above `D4,pack` differs from `Auftrag,Ort` above `A4,Nord` only in what the words mean, and headings are free text in any language.
  `move,item,north` is taken for a header too, once any cell below it has a digit.
  Refusing the one refuses every table whose headings are not on a list.
- **A total that nothing bears out,** such as a stale sum among the rows, or `2,A-17 Count` with its count under `id`. These are, cell for cell, a task with an empty cell, and
  `2,Colgate Total` after `1,Colgate`. A stale `Total units,12` likewise has the shape of `Colgate Total,12`. Refusing them refuses files that were always read rightly, with a `--literal` for each row.
