# `import` exited with 0 for rows that wait for a dead added step

Topic: Import

A model that tested the clients found it. An order was imported, its pack gained a further pick with `update --add-after`, and that pick died. Importing the file again exited with 0, which promises that each row's task will be done.

The check followed only the ids in the file's own `after`. `AddedSteps` now reads each row that was in already and is blocked, and follows its task if that waits for more than the row says. Rows further down that wait for it are then counted as before.

That costs a repeated import one more read for each blocked row, and a bit of memory for each line. A first import pays nothing.

`ImportOutcomeTest.rowsThatWaitForADeadStepWhichTheirOrderHasGainedAreNamed` shows it.
