# `import` still lost a second lock, in three more ways

Topic: Import

Found by a model that tested [the earlier fix](import-missed-a-second-lock.md).

**How it showed.** Each import exited with 0. In the first two cases, two robots then held tasks that shared an aisle or a pallet.

| file | what was taken |
|---|---|
| A JSON line with `"lock": "[\"p1\", \"a7\"]"` or `"p1,a7"`, as when a table's text column is exported | One lock with that whole name |
| The columns `pallet1` and `pallet2`, with only the first mapped | The second went into the payload |
| The cell `P1 AND A7` | One lock, though `p1 and a7` was refused |

**Cause.** Only tables' cells were checked for lists, and that check minded the letter case. A mapped column's twin had to have the very same heading.

**Fix.** `LockCells` checks a JSON line's `lock` too. Headings that differ only in a last number count as twins.

**Cost.** A JSON line whose one lock looks like a list needs `--trust-names`, `--literal` or `"literal": true`. Exports have that field already.

**Left as it is.** `p1/a7` and `p1+a7` in `lock` are one name, as such names are common. A heading that is one unknown word, such as `robotlock`, goes into the payload, which the summary says.

**Tests.** In `ImportReadingTest`: `norIsOneInTheLockOfAJsonLine`, `norOneWhoseHeadingDiffersFromThatOnlyInANumber`, and a row of `aListInAnotherNotationIsNotTakenForOneLock`.
