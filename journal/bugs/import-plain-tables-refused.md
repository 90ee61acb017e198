# More plain tables refused, and a total under one row

Topic: Import

Found by a model that compared `import` with the build 6ff92d9. No refused table was misread. `ImportReadingTest` has each case.

| what happened | cause | fix |
|---|---|---|
| `1002,A-17,Count A-17,9` was refused as a subtotal | It was enough that a neighbour had the value in the label | A row that has that value itself, or an id and no new gap, is a task. An id beside a gap may be a count of ids |
| `location,sku,qty` was refused above codes of eight characters | A word as long as its codes counted as a task's cell, and outvoted other headings | It counts for neither side |
| `shipment,carrier` was refused above one row, but not above two | Codes were known only from two values on | One with a digit and no space is enough |
| Rows that end with a comma were refused for `"Nut, large"` | Stray commas were sought inside quotes too | They are not |
| A quoted address of two lines with `Leeds,LS1` was refused | Any later line as wide as a row was enough | Not if every heading is quoted, or if the first line is too short and the quote closes after a word |
| `,,5` under a single row became a task | One amount was no sum | It is one in the last of two rows, if that lacks a part of the payload. A missing lock is not enough |

The cost: in the fifth row's cases a stray quote is no longer refused, and the lines that it swallows are only counted ([since narrowed](import-stray-quote-under-quoted-headings.md)). A table of two rows without a header, with a word above a code, now
loses its first, as longer ones do.

These can be read in two ways, and stay refused with their line:

- `A,2,1,` under three headings, which may hold the decimal `2,1`. `--quotes csv` now settles it.
- `1,"12 Main St` and `Leeds,LS1 4AB"` under two bare headings, which are also two full rows.
- `Colgate Total,19,2,` after the quantities 1 and 1.
