# Five tests that had become weaker than in 0.2.0

Topic: Testing

A model that compared the tests of both versions named these. Another, which had written none of them, put the old assertions back to see which still hold.

| test | had lost | now |
|---|---|---|
| `BurstsTest` | That a holder's large completion gets through a burst | It asserts that again, for a holder with a session of its own, as a device has. One in the flooding session is refused with it, since the holders' lane was removed on purpose, and must stop requeues instead. |
| `StaleRosterScenariosTest` | The second in which the old roster restarts beside a wish | That wait is gone, and the test passes. The first wait stays. |
| `TimersTest.theLongestDurationsDoNotOverflow` | `nextTimerMillis` | It is asserted again, once the events have expired. Until then their expiry is rightly the next timer. |
| `RunsTest.takingSomeTasksOfARunDoesNotWriteItAgain` | A bound on all bytes | The old bound of 2,000 cannot hold: with events it writes 5,535. It still bounds all else, and the total must stay below one run's size. |
| `ChangingClusterTest.commandsSayThatNodesWithoutAMap...` | `viewq recover`, "not ready", and a healthy `status` at the end | All three are back. The old setup, a restore over a started node, no longer leaves a node without a map. The new one also loses a group, so `recover` names that group. **Its message for a missing map alone has no test.** |

## Nine more, from later changes

A model that had written none of them read each one's history.

| check | had lost | now |
|---|---|---|
| The fault runs' audit | The order between zones from before a split parted them | [It is back](backups-around-a-split.md#fault-runs). A run of 90 s with 9 splits and 26 faults made 16,528 such checks, and found no violation. |
| `HeapTargetTest` | Half its margin, when the room for garbage was halved | The burst is twice as large. |
| `pressSteady` | Any limit on repeating a press | It repeats one once. |
| `MeshTest` | That old stamps make a real link late, since the failure detector now decides that | `OwnLinksTest` has the verdict. Nothing joined the two, so a new test demands that a real link keeps stamping by the heartbeats' clock. |
| `RevokedTokensTest` | That a token of a replaced signing key is refused | It is back, at both nodes. The other lost assertions were about retiring keys in the map, which was removed because it could revive a token. |
| `LongLinkScenariosTest` | Real slow links as the cause of standing back | The first sequencer stands back for a real one again. The later verdicts stay made up: one bad link must no longer depose a sequencer, and a mended node is soon trusted. |
| `SocketRelayLinksTest` | That a link's first large frame arrives after a stall of 4 s | Unchanged. That frame would be a late request, and the test now demands that it never arrives. Bulk on a link that has seen some is still given its time. |
| `steady` | The balancer's views count no longer towards the limit of two | Unchanged. Spreading sequencers by load needs views. Takeovers are limited as before, and each group to four views, so a role that swings still fails. |
| `flush-backlog` | That the backlog is unordered at the kill. It counted what lacked an answer | All 50,000 must be ordered only in the new view. |

At full size, `flush-backlog` had 51,730 and 52,958 such messages in two trials. Scaled down to 1,250, it had 0 and 273, and still met all its targets. Such a run now misses one.
Freezing a majority while the backlog is sent kept all 1,250 unordered, in three trials of three. It was not kept, since the flush would then be timed on nodes that have just woken.

## A checker that was wrong

One seed in 12,000 reported a second holder. A running release of many had covered the task, and a claim by name made it meet the task first, so the release's event had the claim's position.
The simulator's `History` put the claim first in such a tie, and now puts the release first. `ServiceCheckersTest` shows that a release one position later is still caught.
