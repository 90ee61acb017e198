# A test of the gap relied on a time that errs early

Topic: Testing

Found by CI, once in about six runs, on a starved machine.

`GapTest.tasksAreFoundWithoutTheirEventsAndALostDiskOfAnOldSplitIsADoubt` missed one task that should have been listed as `ended`. Without events, `gap` lists only tasks from before `COMPLETE-AT`, and its message names the span that it leaves out.

The test enqueued that task a moment before the standby was added. `COMPLETE-AT` errs early by as long as the keeper takes to answer, and is unknown if the keeper stops before its first note of it is on disk. Which of the two happened is not known, and the failure was not reproduced.

The test now waits out the first, and has a later entry copied, which rules out the second. Its assertions are the same.

The stamp of the last kept entry would be an exact boundary. It would have to travel from the keeper's state through the plan into the map, at level 4, and was left out: the command already exits with 4 and names the span.
