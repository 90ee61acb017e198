# An import put a second predecessor into the payload

Topic: Import

Found by a model that tested the import, by looking for twins of the second lock's column.

**How it showed.** A table had two columns `Parent`, as exports with a column for each link do. With `--map Parent=after` the first filled `after`, and the second went into the payload. `import` exited with 0, and the pack was given out before its second pick.

**Cause.** A second `after` was recognised only by a heading that resembles that word. A second lock was also recognised by the heading of the mapped column, with or without a number.

**Fix.** Both fields use that one rule, so the file is refused. `--keep` or `--ignore` settles it.

**Test.** `ImportReadingTest.norDoesTheTwinOfAColumnThatIsMappedToAfter`.
