# `status` on a busy host called a healthy cluster down

Topic: Commands

**Found** as a rare failure of `SecureClusterTest`. A model ran two or three copies of that at a time on two cores, and 4 of 60 runs failed.

| runs | how it showed | cause |
|---|---|---|
| 2 | `status` showed all five nodes as silent and exited with 4, or said that it could not reach one | The command's first HTTP requests load classes and set up TLS, which used up the 2 s that each node gets. Its first native call [already allowed for that](../decisions/slow-nodes-under-load.md), but these did not |
| 1 | A first completion was marked as replayed | The test was wrong. The Java client had hedged a late answer, and the second copy's answer came first |
| 1 | The command's first call had no answer in 3 s | Not traced. An unrelated load on that machine had waits of 3 s in the same minute |

**Fix.** `OwnDelay` now covers the reads of `status`, `can-stop`, `views` and `recover` too. After a silence the command measures its share of a processor, and asks again until it has had one for half a deadline.
A longer deadline for all would have slowed every command beside a frozen node.

The test now sends the completion as a single HTTP copy, which must not be a replay, and then a second, which must.

**Cost.** Beside a silent node a command takes 50 ms longer, and on a starved host up to ten times 2 s for each of its questions.

**Test.** `OwnDelayTest.aSilentNodeIsAskedAgainAsOftenAsTheHostIsBusy`.
