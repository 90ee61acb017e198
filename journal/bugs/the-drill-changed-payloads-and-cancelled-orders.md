# The steps for a lost site changed payloads, and cancelled orders

Topic: Backups, founding and recovery

Found by a model that did random work in 80 zones across a promotion's gap, followed the manual, and compared every task with the old side's. `gap` listed all of it rightly. The faults were in the manual's steps.

| in the gap | after the steps | fix |
|---|---|---|
| A task with a large integer in its payload was delayed or held | `jq` 1.6 turned 106141412345678908 into 106141412345678910, in 48 tasks, and `import` exited with 0 | `sed` takes the `state` out, and touches no other byte. The steps for a second owner's tasks had the same line |
| A task became dead | It was to be cancelled, which cancelled its later steps. Those had no conflict | It is made dead again |
| A step was added before a pack, and the pack's other step was cancelled, with `on_cancelled: "continue"` | The cancel came first and unblocked the pack, so `--add-after` was refused | Cancels come after the changes |
| A held task was recalled and given back, and the next with its lock was completed | The cancel only marked it, and its lock kept the other from being claimed and completed | It is released too |

Cancels also come after the search for the robots now, since a recalled task may have been done.

Old nodes of 0.5.0 give no delays and no changed terms, and can put an id in `finished.jsonl` twice, for which `import` refuses the file. `gap` exits with 0 all the same, so the steps now say to upgrade them first.

An option that has `import` ignore the `state` would read better than the `sed`, but this release adds no options.

**Tests.** `GapTest.theManualsFilterKeepsEachPayloadByteForByte` runs both pages' lines. The order of the steps was checked on real processes, and has no test in the repository.
