# The random tests of waves had most of their verbs refused

Topic: Testing

Found by a model that asked why two halts had passed CI.

`WavesModelTest` drew ids and tokens from a reference that heard nothing of its mixed commands. So every requeue, extension and single completion was refused, and the replicas agreed on that.

It now aims those at real claims. It and `ModelTest` fail if a verb never succeeds (`VerbTally`).

`EveryVerbTest` is new. It knows its zone only from replies and events, runs two boards with and without a cache, and raises the level amid jobs.
After each message it audits both boards (`BoardAudit`), and holds answers, events and tasks to each other (`AnswerChecks`).

| code | seeds | failed |
|---|---|---|
| With [the release's bug](../bugs/released-task-left-its-lock-in-a-run.md) put back | 600 of 250 steps | 6, the first at 177 |
| With [the enqueue's bug](../bugs/awaited-id-was-made-up-for-another.md) put back | The same | 3, the first at 70 |
| With [the unfilled ranking](../bugs/next-read-an-unfilled-ranking.md) put back | The same | None. Only its own test finds it |
| Mended | 100,000 of 150 steps | None |

One seed of an earlier run failed by the checker's own mistake. It took a reply for passed over that was enqueued after the claim, in the same message.
