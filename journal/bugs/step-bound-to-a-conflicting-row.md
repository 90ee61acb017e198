# A step goes ahead if other work has the id of the row that it waits for

Topic: Import

Found by a model that tested the clients, and still open.

Yesterday's `pick-1` is completed. Today's file has other work under that id, and a new pack whose `after` names that row. `import` leaves the pick out and exits with 3, but adds the pack, which a robot gets at once. By reading, one `enqueue` with both tasks does the same.

An id in `after` means whichever task has it, and nothing passes a conflict on to the tasks that wait for it. The likely fix is for `enqueue` to treat such a task as a conflict too, at the next level, and for `import` to leave out the later batches' dependants. Neither has been tried.

`ImportOutcomeTest.aNewStepGoesAheadIfOtherWorkHasTheIdOfTheRowThatItWaitsFor` asserts the wrong outcome.
