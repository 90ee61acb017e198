# An export without rows was refused

**Found by** a model that tested the [check of a first row](first-row-taken-for-a-header.md).

**How it showed.** `import` exited with 2 for a file with only `sku,id,qty` or `zone,queue,sku,qty`. Release 0.3.0 took both.

**Cause.** A lone row has nothing to be compared with, and was a header only if it began with a field and named `id` or `payload`.

**Fix.** It is also one if every cell begins in lower case and none has a digit.

**Cost.** A lone task such as `al,id,boise` is taken for a header. `Date,ID,SKU,Qty` still needs `--header-line 1`, since taking it would lose the lone task `Al,ID,Boise`.

**Tests.** `ImportReadingTest.aHeaderWithoutRowsIsAnEmptyImport`, and `aCapitalisedHeaderWithoutRowsIsAnEmptyImport`, which is expected to fail.
