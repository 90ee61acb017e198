# A slow node told balancers that all was well

Topic: Commands

**Known** since [early takeovers](../decisions/early-takeover.md) were built. A model found the second case while it mended [the lagging sequencer](lagging-sequencer-kept-its-role.md).

| the node | cause | now |
|---|---|---|
| Its peers find it slow | No page looked at the verdict | `/serving`, which balancers check, gives 503 while a node of its site is trusted and not slow |
| It is far behind in applying | A replica counted as caught up once entries were delivered, and a megabyte of them could still be waiting. Its clients got 504 | A follower that is 3 s behind does not serve. `/ready` gives 503, and its node passes requests on |

A node also learnt its replica's status only through the dispatcher's queue, so the news of a lapse waited behind the very backlog that had caused it. It now learns that at once (`Standing.announce`).

`/ready` still gives 200 in the first case, on purpose. Such a node votes, and rolling restarts wait for that page. One node in a distant room is slow for good, and would stop them all.
A sequencer that lags goes on serving, since it keeps its role only if no replica is better.

**Tests.** `SitePaceScenariosTest.aNodeThatItsPeersFindSlowLeavesItsBalancerUntilItKeepsUp` replaces an expected failure that asked for the replica's readiness.
`SlowApplyScenariosTest.aFollowerThatIsSecondsBehindInApplyingIsNotReadyUntilItHasCaughtUp` has the second case. Both failed before.
