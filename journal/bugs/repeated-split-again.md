# An interrupted `cluster split --again` split once more when it was repeated

Topic: Moves

Found by a model testing the operator's tools.

**Cause.** The command took the last split for over once its group was founded, though it waits until that has arrived on its nodes.

**Fix.** Both use one test. While the last group is on its way, `--again` says so, and only waits for it.

**Not closed.** If the group arrives before the repeat, that cannot be told from a request for another split, and makes one.

**Cost.** `--again` also begins nothing while that group moves for another reason.

**Test.** `ZoneMoveTest.noFurtherSplitBeginsWhileTheLastOnesGroupIsOnItsWay`.
