# The checks that changed for 0.5.0

A model that had written none of the changes read each changed checker and fault test against 0be1e756, and traced each failure of the external cases,
which are scripts from outside this repository. Three cases failed only because they lack `viewq resume`, and one shows a bug that is still open.
Five checks had been eased further than a changed promise required, and are strict again.

## The external cases

At 14455e0c, 192 of 196 passed unchanged. Each mended copy ran once, and keeps its limits, timing and verdict.

| what it tests | step added | result |
|---|---|---|
| A restore's tokens are larger than those after a recovery, and an earlier restore's are stale | `resume` after the recovery and each restore. After the recovery, the robot opens a new session and takes its renewed token | Passes |
| A restore keeps the order of held tasks | `resume` after the restore | Passes |
| `recover` fetches a moved zone's set-aside copy | `resume` after `recover`. Without it, the queue differs by `quarantined: true` | Passes |
| Robots that wait at different nodes share the work | None | **Fails, as on 0.4.0.** Of 270 tasks, each of three robots at the sequencer's node got 85, and each of six others 2 or 3. With all nine at that node, each got 30 |

Three external loads had models or commands of earlier releases. Each ran once at 5ef7ef2a, under its faults.

| what it tests | change | verdict | result |
|---|---|---|---|
| Clients' records, against the promises | Level 3's rule for `conflict`. A superseded session's opening must list nothing | As strict, but for this: an empty list is not judged while a later opening of that worker may have been applied | Passes (100 s) |
| A warehouse's day, against an exact model | Level 3's rule for `conflict` | As strict | Passes |
| An import that is interrupted and run again | `--label` | As strict | Passes |

## Eased without cause, and strict again

| check | how it had been eased | now |
|---|---|---|
| `ComparedReply`, for the comparison with 0.4.0 | It ignored every page's cursors, and `held` in every repeated opening | Cursors are compared, and so is `held`, which must be empty for a superseded session. With a planted bug that empties every repeated opening, seed 3 fails |
| The lab's audit | It allowed 0.4.0's answers on every cluster that it had not started. There it did not look at a superseded session's opening at all | It asks the cluster for its level. Beside older nodes, a list that is not empty must be the worker's tasks |
| `ClusterFeedTest` | It used only level 3's cursors | Half of the random seeds use level 2's |
| `RevokedTokensTest` | It no longer tried the revoked token on a read without a cursor | It tries both |
| `ForgetfulDirectoryTest` | The backup and restore of a cluster whose site had come back left with its story | `FencedNodesTest` does both after an adoption |

## Easier, because a promise changed

| check | how | the promise |
|---|---|---|
| `ReferenceZone` | Once a zone has had steps, as in a third of `ModelTest`'s seeds, a finished task may be remembered past its time, without its result. It is stricter about conflicts and about forgetting a step too soon. `ModelTest` still requires empty tables at the end | The steps before an unfinished task are kept |
| The lab's audit, beside older nodes | It takes either `conflict` where levels 2 and 3 differ | The level can rise during a run |
| `ClusterFeedTest`, `FeedExpiryTest`, `RevokedTokensTest` | Readers get their first page before the faults. The tests of a first page that lacks groups are replaced by tests of its 503 | A read without a cursor needs all its groups |
| `CompatibilityTest` | The bundled 0.4.0 opens data of level 1 first, so it is what replays the entries on which 0.3.0 halted. It also asks for the tasks before and after that step, and `OldBackupsTest` has the restores | 0.5.0 runs no entry of level 1 |
| `ForgetfulDirectoryTest` | Three stories run in the simulator now, and no longer over sockets. Two others call `cluster adopt`. Three, in which a split or a site of the same name follows the recovery, gave way to stories of `cluster discard` and fencing. No scripted test now has a forgotten move into a site that was opened again | A contested site returns only on the operator's word, and not after a later split or site |
| `SiteScenariosTest`, `SplitRecoveryScenariosTest` | A node that is cut off from the directory still gets its grant of an era | A recovery needs the directory |

## As strict, or stricter

| check | change | verdict |
|---|---|---|
| `BoardAudit` | Checks the alarms that keep steps | Stricter |
| `ExactlyOnceChecker` | Judges `conflict`, except for cancelled tasks | Stricter |
| The simulator's checkers of flushes, views, rosters and stability | Excuse a recovery's view under its new cause too | As strict |
| Its other checkers | Imports only. `SingleOwnerChecker` and `NumbersChecker` are new | Stricter |
| `RecoveryScenariosTest`, `SplitRecoveryScenariosTest`, `SurvivorScenariosTest` | Resume, and use new sessions. `EraScenariosTest` checks that the old ones have ended | As strict |
| `FeedModelTest` | Excuses only events that were dropped, forbids the wall clock and a 410 without a loss, and adds new readers and the rise of the level. Its stories changed, so it pins another rare seed, and the former one's case is written out in `FeedExpiryTest` | Stricter |
| `ChangingClusterTest` | Split into four classes, with every test and the same timeout | As strict |
| Counts of revocations, there and in `RevokedTokensTest` | Include the revoked names | As strict |
| `test_openapi.py` | Checks integers' widths, aliases, the version and a restored cluster. Two fields go uncovered, where three did | Stricter |
| `waves.test.js` | A retried recall meets more new tasks than it counted. The trend's tests gave way to one with exact figures in `true-words.test.js`, and level 1's test is gone | Stricter |
| `supervisor.test.js` | Expects a reworded message | As strict |

## Changed after this reading

`UpgradeTest` now expects a node that is too old to stop once it hears the map, where it used to stay up and be named by `viewq status`. That line of `status` has no test now. `BackupTest` resumes its zone by its whole name. Nobody else has read these two changes.
