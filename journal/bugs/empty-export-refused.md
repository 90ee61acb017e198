# An export without rows was refused

Topic: Commands

**Found by** a model that tested the [check of a first row](first-row-taken-for-a-header.md).

**How it showed.** `import` exited with 2 for a file with only `sku,id,qty` or `zone,queue,sku,qty`. Release 0.3.0 took both.

**Cause.** A lone row has nothing to be compared with, and was a header only if it began with a field and named `id` or `payload`.

**Fix.** It is also one if every cell begins in lower case and none has a digit.

`Date,ID,SKU` has the form of the lone task `Al,ID,Boise`, and only the words' meaning tells them apart. So a lone row is also a header if two of its other cells, or its only one, are among some 60 `UsualHeadings`. All of a cell's words must be, or the task `Return to vendor,ID` would be lost, as a second model found.

**Cost.** A lone task such as `al,id,boise` is taken for a header. A lone header of unusual words that does not begin with `ID` still needs `--header-line 1`.

**Tests.** `ImportReadingTest.aHeaderWithoutRowsIsAnEmptyImport`.
