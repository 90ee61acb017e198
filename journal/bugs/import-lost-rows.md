# Rows that an import dropped

Topic: Import

Found by a model testing the commands. Each ended with exit 0.

| file | cause | now |
|---|---|---|
| A tab-separated export with a cell that begins with `"`, and a later one that ends with it, lost the 50 rows between | CSV quoting applied to every file, and a cell could span any number of lines unremarked | Refused if the span's first and last lines are both as wide as a row. `--quotes` settles it |
| UUIDs and free text, with no header, lost the first row | A heading counted as a value only if its runs of letters and digits matched one below, and any digit below a word was proof of a header | A heading is a value if it is as long as all below, recurs below, or is a code above codes. A word is proof only above numbers or uniform codes |
| A product named `Lock` brought the advice `--header-line 4`, which dropped three rows | The advice named one reading of two | Where the lines above are as full, it names both, the one that drops nothing first |

Refusing every cell that spans lines was weighed, and would have stopped any spreadsheet with a two-line note. Testing the first and last lines is
enough, since a stray quote that closes in another column leaves a row of the wrong width, which is refused anyway.

No rule can tell every header from a task. So beside them, every line that is not the header or a row's first is now counted on standard error.

The cost: a few files that were read rightly now need an option. `ImportReadingTest` has each case, in `ambiguousTables`,
`theOptionForQuotesSettlesBothReadings` and `everyLineThatIsNoTaskIsCounted`.
