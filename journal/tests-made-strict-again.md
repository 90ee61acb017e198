# Five tests that had become weaker than in 0.2.0

A model that compared the tests of both versions named these. Another, which had written none of them, put the old assertions back to see which still hold.

| test | had lost | now |
|---|---|---|
| `BurstsTest` | That a holder's large completion gets through a burst | It asserts that again, for a holder with a session of its own, as a device has. One in the flooding session is refused with it, since the holders' lane was removed on purpose, and must stop requeues instead. |
| `StaleRosterScenariosTest` | The second in which the old roster restarts beside a wish | That wait is gone, and the test passes. The first wait stays. |
| `TimersTest.theLongestDurationsDoNotOverflow` | `nextTimerMillis` | It is asserted again, once the events have expired. Until then their expiry is rightly the next timer. |
| `RunsTest.takingSomeTasksOfARunDoesNotWriteItAgain` | A bound on all bytes | The old bound of 2,000 cannot hold: with events it writes 5,535. It still bounds all else, and the total must stay below one run's size. |
| `ChangingClusterTest.commandsSayThatNodesWithoutAMap...` | `viewq recover`, "not ready", and a healthy `status` at the end | All three are back. The old setup, a restore over a started node, no longer leaves a node without a map. The new one also loses a group, so `recover` names that group. **Its message for a missing map alone has no test.** |
