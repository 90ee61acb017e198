# An import added the steps that wait for a row which it left out

Topic: Import

Found by a model that tested the import's outcomes.

**How it showed.** Other, completed work had the id of a pick. `import` left that row out and exited with 3, but added its pack, which was ready at once.

**Cause.** `after` binds a new task to whichever task has the id, and both rows went in one request.

**Fix.** The check before the upload notes which awaited rows have a taken id. Each batch sends those first, which adds no task, and then leaves out the new rows that wait for a conflicting one, directly or not.

**Cost.** One read for each awaited row, and a further round trip for a batch that has a taken one.

**What is left.** Other work that takes the id between that check and the upload can still bind the rows of the same batch.

**Test.** `ImportOutcomeTest.newStepsAreLeftOutIfOtherWorkHasTheIdOfARowBeforeThem`.
