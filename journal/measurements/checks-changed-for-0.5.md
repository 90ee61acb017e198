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

## Changed after the first reading

`UpgradeTest` now expects a node that is too old to stop once it hears the map, where it used to stay up and be named by `viewq status`. That line of `status` has no test now. `BackupTest` resumes its zone by its whole name. Nobody else has read these two changes.

## A second reading: the engine, the judge of links, and slices

Another model that had written none of them read the changes to existing tests, checkers, planted bugs and targets from 718e681c on. It ran the former link scenarios on both builds.
It did not review new tests and checkers, such as `StandbyChecker`, or the bench's HTTP devices.

### Eased without cause

| check | how it had been eased | now |
|---|---|---|
| `SlowLinkScenariosTest` | It ran only on the program without slices. With slices, a batch that took 6 s or more on links of 8 KiB/s was never applied | The product is fixed. `SlowLinkStory` has the stories that both programs must pass |
| Its stories in which no sequencer may change | They began in a node's first 5 s, in which it is no longer judged. After a rest, three had a takeover, where 718e681c passed them all | They rest first. Two takeovers are fixed. The third, of a sequencer whose narrow intake the majority needs, is a known issue |
| `LogMessageTest` | It no longer compared the logged claim's count, lease and order | It does |
| The API's `FramesTest` | It compared only fingerprints, and did not encode the request anew | It does, and compares the requests too |

### Easier, because the product or a promise changed

| check | how | the cause |
|---|---|---|
| `SlowLinkStory`, `LongLinkScenariosTest` | Four stories of a narrow uplink under large entries, and the set-up of two more, fail in their former form. All but one use small writes now, and that one is a `@KnownIssue` | **Weaker than 0.4.0:** such a link keeps its groups |
| `SlowLinkStory`, `PathScenariosTest`, the bench's `slow-link` | A bad link is tried again, where it had to stay out. The bench allows four changes of sequencer, not two. A network that is narrow for all may have two takeovers | **Weaker than 0.4.0**, and among the known issues |
| `SlowLinkStory` | Hiccups that must change nothing are 10 ms, not 180. A starved intake may have any successor, and need not stay out for a minute. Lost large packets are 8 KiB, not 24, and begin after a rest | A lag of 60 ms is now a verdict, and larger messages are sliced |
| `LongLinkScenariosTest` | It waits for any sequencer but B, and no longer for none. So it no longer shows that B has stood back too | A now takes over during the cut. The last assertion is the same |
| `SliceScenariosTest` | The batch that outlasts its caller is five times as large, on a link four times as fast | On the slower link it now goes whole, and delays devices |
| `SenderOrderChecker` | A message in a lane may be overtaken from outside that lane. It takes the sender's word for the lane | The contract of `multicastInLane`. Seeds draw no faults aimed at slices |
| `WholeBackupTest` | A backup that lacks a site is written, and `--check` must name the site | Partial backups are a feature |
| `DurableWritesTest` | Exempts `DeviceLock` | Losing its directory costs only a wait |
| `ValidRequestTest` | No longer tries half a surrogate pair | No frame can hold one. `RequestMappingTest` and the client's `CallTest` have the case |
| `TestBoard` | No longer compares each stored result with a reply made from records. Three generators make only valid commands | The records are gone, and commands pass the real check. Every test now reads its replies from the stored bytes |
| `era-granted-twice` | It also takes out the replica's own guard, so the directory's guards are no longer shown to matter alone | That guard is new |
| `loss-by-a-fixed-limit`, `full-links-taken-for-slow` | Deleted | `PathJudgeTest` has the first one's rule, and `lag-behind-bulk-taken-for-slow` replaces the second |
| Python's scripted tests; `scripts/check-archive` | Run without a standby connection; warms up only the commands | `test_standby.py` and `test_node_cache.py` cover those |

### As strict, or stricter

| check | change | verdict |
|---|---|---|
| `PaceScenariosTest` | Takes either reason for leaving a distant sequencer. The views must be the same | As strict |
| `SimulatedWatchdog`, `WorkerThreadsTest`, `MeshTest` | Ported. The steps and stamps that they lost are gone from the product, as are the subjects of `OwnLinksTest` and of one test in `FailureDetectorTest` | As strict |
| `ReadIntervalTest` | Pins both sides of the new limit for saturation | As strict |
| The simulator's payloads | Are noise, so that they fill links although bundles are compressed. A quarter of the seeds' payloads still compress | As strict |
| `SupersededOpenings` | Tells workers apart by zone, and corrects no read | Stricter |
| The other planted bugs, and tests of `state`, `service`, `api` and `admin` | Ported to the new types | As strict |
| The bench's other targets | Lower limits, and each trial waits for the clients to return. `--spare-cores` makes a return easier, but is off by default and is printed | Stricter |

## A third reading: promotions, several locks, and changing orders

A third model that had written none of them read the changes to existing tests, checkers, planted bugs, targets and guarantees from 8c462faf on, and the new checks of promotions. It did not run the planted bugs or the bench.

### Eased without cause

| check | how it had been eased | now |
|---|---|---|
| `ArchitectureTest` | It checked the packages of `service` and `storage` for cycles, but no longer their parts, which can have one where no packages do | It checks both |
| `ModelTest` | Every seed could leave the row of lock tickets behind | Only those with shared locks may |

### Narrowed after seeds failed

| check | how | what that hid |
|---|---|---|
| `ReferenceZone`, on earlier steps | For a time it did not demand the steps behind a cancelled one | **Repeated work,** in 45 of 6,000 random orders, though the manual said that a resend repeats no pick. That is [fixed](../decisions/earlier-steps.md#behind-a-cancelled-step), and the check is wide again |
| `PromotionRun` | A node with a seat beside the lost site crashes, and does not lose power. The directory is not lost while a site's group has a seat on its machines | With both undone, and with a check that no token is given twice, 35 of 400 seeds from 5000100000 waited in vain for a new era, and none gave a wrong answer. In the one that was read the directory had no majority, which is now a known issue |
| `TwoErasChecker` | It lets a resume count for good, and judges a group that no resume has named by the latest era of any | Not shown. It takes the product's word on which groups are fenced, and judges no leases or locks. `SingleOwnerChecker` is off until the fence is confirmed, since both sides may serve |

Three of 1,500 promotion seeds failed. Their causes [have since been fixed](../decisions/promotion-and-its-fence.md), each with a test.

### Easier, with cause

| check | how | the cause |
|---|---|---|
| `AnswerChecks`, `ReferenceZone`, the lab's audit | Allow a kept place, and a short claim under a tight budget. `AnswerChecks` leaves a `next`'s yielding to `ModelTest` | Only once locks are shared, as the manual says |
| `SingleHolderChecker`, `StepsChecker` | Excuse a capacity or an `add_after` of unknown outcome | It may have been applied |
| `SameChecksAsLastReleaseTest` | Does not compare the refusal of an enqueue without an ID, or a read that is damaged in a new field. It now demands that both releases' entries can be read | Such an enqueue is a feature |
| `SimulatedForks` | A copy may fork unprepared if its child's old data is kept | A fenced copy applies its whole tail |
| `ImportReadingTest` | `locks` is no near miss | It is a field |
| The bench's `standby` | The keepers' disks are in memory, so **its lag leaves their syncs out** | They must be made full, and share no disk with the site |
| Guarantee 8, and a holder that asks in time | Name promotions and `requeue_grace_ms` | Each needs an operator's word |

### As strict, or stricter

| check | verdict |
|---|---|
| `RemoveSiteTest`, `SiteRestoreTest`, `UnrecordedForkScenariosTest`, `BoardAudit`, `CostTest`, `ClusterUpgradeTest`, `test_openapi.py`, `test_docs.py` | Stricter |
| `ComparedReply` and `SampleClient`, which leave out only new fields; `ReadIntervalTest`; `DurableSnapshots`; the readers of encoded events; the four ported planted bugs | As strict |
| The random commands of the simulator and of fault runs | As strict, but at level 3 the same seed now tells another story |

### Read last

| check | verdict |
|---|---|
| `ModelTest` runs timers once more before its last jump, and `BoardAudit` allows a finished task an alarm that is due at once | Easier, with cause: a step's last alarm keeps the steps behind it from the time of its answer. No timer may be left in the end, as before |
| An outside check of the API demands 400 for an enqueue with ids and no `Idempotency-Key` | It now fails, since that request is the new enqueue without a session. A copy passes that demands the 400 of a task without an id, and of a claim |

## The last changes before the release

A model that wrote none of these read their differences, but ran none of the tests.

- **Stricter:** `Claiming`, `ReferenceLocks`, `TwoErasChecker`, and the split in `PromotionsTest`.
- **As strict:** four tests that follow the constants of rounds, syncs and bulk loads; `BoardAudit`; the harnesses that accept a `Removal` only from nodes that the test has removed; and `RevokedTokensTest`, which repeats a revoke only when the command says to.
- **Narrower, each with cause:** `DirectoryStory.wasGivenUp` follows splits. `PromotionStory` asks only nodes that have the fence, checks neither side of a kept position of 0, and expects no data of removed nodes. `PromotionRun` crashes a recruit at the lost site, where it used to cut its power. `scripts/machines judge` skips groups that are wholly on a lost site.
- **Not read by another:** the samples' tests mask dates differently when the clock is behind the sample, and the mended copies of W10 and B6 were written anew.

Two promises were weakened to match what the independent check found, and the behaviour is unchanged. A recovery from a cut-off sequencer can keep operations that the lost majority decided otherwise, which touches safe retries and the feed. A promotion can prolong the retry window.
