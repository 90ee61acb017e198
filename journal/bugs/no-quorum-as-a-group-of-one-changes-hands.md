# A group of one answered `no_quorum` as it changed hands

Topic: Moves

Found by a model testing the operator's tools, after [the first fix](no-quorum-during-a-move.md).

**How it showed.** With `--replicas 1`, 59 of 8,790 requests were refused during six drains of a healthy cluster.

**Cause.** The map names the leaver until the directory has recorded the move, and by then the leaver has gone. Larger groups always have another replica to try.

**Fix.** A request that a moving group of one turns away waits for the next map, and is then offered once more. The leaver passes its waiting claims on as it goes.

**Cost.** If the leaver is dead, the refusal comes 2 s later.

**Test.** `RouterTest.aRequestFollowsAGroupOfOneToItsNewNode` and `ChangingClusterTest.aClaimThatNobodyRetriesGoesOnWaitingWhenItsGroupOfOneMoves`.
