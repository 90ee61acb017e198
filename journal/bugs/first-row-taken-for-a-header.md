# A first row was taken for the header

Topic: Import

**Found by** a model that tried the manual's admitted limits on real processes.

**How it showed.** Files without a header that began with `Al,ID,Boise`, `id,Indonesian,manual.pdf` or `Lock,Tag,K-100` lost that row, and `import` exited with 0.

**Cause.** A row that named `id`, or two fields, was the header unless one of two special signs spoke against it.

**Fix.** The burden of proof is reversed (`HeaderEvidence`). Such a row is refused, with `--header-line` and `--columns` as the remedies, unless something shows it to be a header:
three fields' names, a field's name above codes, a word above numbers, or a lower-case word above capitalised ones. A cell that begins a series, as `K-100` above `K-101`, speaks against it.
Refusing every header with a cell that names no field would be certain, but would refuse `id,sku,qty`, the commonest file.

That still lost `Al,ID` above `Bob,W2`, and a second model lost `Al,ID,unknown` above `Bob,Wash,5`. Such a weak sign now needs another, such as one of the `UsualHeadings`.

**Cost.** A table with only words in every column needs `--header-line 1`, unless its headings are usual ones.
What remains is a first task that begins with `ID` above a code, or has it above three or more different codes.

**Tests.** `ImportReadingTest.aFirstTaskWithTheCellIdIsNotLost`, and `anOrdinaryHeaderNeedsNoOption` for the other side.
