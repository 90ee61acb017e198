# Checks and promises that 0.6.0 has changed

Each fix's own page has the details. "Read" means that a model which did not make the change judged the check to be as strict as before.

## Tests

| test | change | second reading |
|---|---|---|
| `HolderAtAnOutsiderScenariosTest` | One lease ends later, since a returned node [counts for 15 s more](../bugs/long-silent-node-ceased-to-count.md) | Read, and it caught a planted broken link |
| `ImportReadingTest` | `lock` beside `Door lock` went from the ordinary tables to the refused | Read |
| `SiteTokensTest` | An outer site's token is refused only below level 4 | Read |
| `StandbyScenariosTest`, `PromotionsTest` | The lag is true after a crash and unknown after a reboot. Times come by a second change | Read |
| `test_retries.py`, `test_worker.py`, `DeviceLockTest`, `FailoverTest` | They had demanded outcomes that were bugs. The test of a read that is gone was deleted | Read |
| `UnrecordedForkScenariosTest`, `FailureDetectorTest` | One story had relied on two images passing for intact | Read |
| `SiteRestoreTest`, `GroupWalkTest` for `ContentsTest`, `RandomFrames` | New histories, exit code 4, and three new fields | None |
| `PromotionRun`, `StandbysTest`, one scenario of a promotion | Keepers change in number, and a move begins before the promotion, since a later one is refused | None |
| `test_aio.py` | It waits for all cancelled claims to be given back, and not for two seconds | None |
| The comparisons with earlier releases | See [what guards level 3](../decisions/guarding-level-3.md) | None |
| `ModelTest`, `WavesModelTest`, `AnswerChecks`, four tests of `next` | [An empty `next` is allowed at level 4](../decisions/bounding-searches.md). `WavesModelTest` always has tight limits, so it allows one at any time | Read: eased as far as the new promise, and that one further |
| `ComparedReply`, the lab's `Writes` | A tag's claimed and overdue tasks are compared as a sum. Either answer is taken for a repeat ahead of a step | Read: **both looser than needed** |
| `MixedRun` | It caps each entry's work. The caps were raised twice after failures | Read: stricter than before |
| `SimulatedForks`, `SharedLogTest`, `RocksStoreTest`, `ThinLinkScenariosTest`, `SenderOrderChecker`, `PromotionsTest`, `GapTest`, the adoption's scenario | No unprepared fork is excused, an epoch's first message is no multicast, and stories take the steps that are now needed | Read |
| `MachinePair`'s saved replies | Their order among other tasks is not compared | Read |
| The bench's `silent-python` | It waits 10 s before each trial, and was not measured again | Read: **less strict** |
| `LateWorkTest`, `StandbyScenariosTest` | The setup is a method, and two splits are allowed | None |
| `MachinePair`, `ComparedReply` | Events of zones that have been given back, and a resume's list of prefixes, are not compared with 0.5.0. Neither is in a digest | None |
| `true-words.test.js`, `supervisor.test.js`, `StandbyTest`, `test_alerts.py`, `RestoredTokenKeyTest` | New wording, one more series of the placement, labels that a rule makes, and old tokens that are now refused | None |

## Testers' scripts that no longer run as they were

- Two scripts play a peer that knows only level 3, which is too old for a new cluster. Copies that say level 4 fail on 0.5.0, and pass now.
- The script for a recovery in the middle of an upgrade is now refused that recovery. A copy takes both ways on that the refusal names, and passes. Its second reader found it as strict on the outcome, but its control does nothing, and one way would report the old bug as "not run".
- The script for the storm of handshakes no longer knows the recipe. A second reader found its copy's port true, and its conditions as strict. But the copy measures capacity with devices that hedge, and its control kills no node.
- A walk through promotions needs `--force` for its undoings.

## Promises

Restored:

- Guarantee 2 has lost both its exceptions, and the assumption about a recovered log's tail is gone. One [open bug](../../docs/reference/known-issues.md#lost-work) still breaks it.
- The assumptions about images and a first day's installation are narrower.

Narrower, or dearer:

- No zone moves into or out of a site between its promotion and the discard.
- After a keeper's reboot its lag is unknown until the site answers.
- A recovery leaves the entries that it cannot know to be stable in files. Without room for a copy, it cannot be undone.
- A completion's `next` can be empty though a task is free, and a kept place lapses.
- [Three sentences of the manual](../bugs/the-manual-promised-too-much.md#what-changed-in-the-promises) now name limits that they always had.
- A client dials nothing because an answer is late, so it reaches a new address or leaves a frozen node later.
- A restarted Worker resumes at once only if no marked process is left, and in Java only with `prlimit`.
- Requeues are 15 s late for as long as a node is down.
- A host's backup no longer has its guests.
- security.md now admits that a node which has missed a removal still trusts that key.
