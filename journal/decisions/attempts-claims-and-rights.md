# Backoff, crash loops, a freed lock, and rights to queues

Topic: Tasks and storage

## Crash loops

A task that crashed its robot was resumed and extended at each start: twelve crashes were one attempt. An opening now counts itself against each held task, but a worker may hold any number.

| option | verdict |
|---|---|
| A counter for each worker, copied into each claim | Every claim pays, and the counter must outlive the session. Not built. |
| Differences, kept on the oldest and newest claims | Constant work, but each completion must hand them on, and a restore reorders claims. Not built. |
| Count 1,024 in the opening's entry, and the rest in a job | Chosen. `held` adds the unfinished jobs, up to 100 for a worker, so its counts are right at once. |

## Backoff

`delay_ms: 0` now differs from none, which means the backoff. Their fingerprints stay equal, since a retry from before the upgrade must still match. `configure` shows the new settings only in entries of the new log version,
so earlier entries keep their digests. The digest of the new version's fixed workload changed, and so did a claim's logged form, by one byte.

## A freed lock

No claim can come between a completion and its `next`, so a robot could keep one aisle for all of its routine tasks while an urgent one waited. Now none of 499 goes ahead of it.
At first the rule looked at the fronts of up to 256 of the lock's lanes, and so missed an urgent task in a newer queue.

| to be exact for any number | verdict |
|---|---|
| Yield the lock if there are more | `next` then passes over a task that it should take. Not built. |
| Index pages keep their lowest priority | Urgent tasks that are delayed or paused still have to be passed one by one, and stored pages lack the number. Not built. |
| A scan that goes on in later entries | Every completion pays for every queue, and a delay that ends spoils the scan. Not built. |
| An index across the lanes, built by the first `next` | That one cost 20,802 accesses of the store, where the test of a cold claim allows 303. It stays for locks from earlier releases. |
| **The same, begun as a lock gets its ninth lane** | Chosen (`LockUrgency`). A paused queue's entries are set aside as they reach the front, and put back after the pause, a bounded number in each entry. |

The exact models of a zone had to learn the rule. They require the lock to be passed over, and do not merely allow it.

## Rights

A node refuses a claim or `next` that names another queue, before it can park or be passed on. Only the group knows a task's queue, so a claim by id carries the rights into the log. So does an `update` into one of the token's queues,
which would otherwise fetch any task. Neither refusal uses up the operation's ID. The replay of a claim by id that a wider token made is still answered: 403 would say that it was not applied, and `held` shows the task anyway.
An admin may act as any worker, so its queues cannot be limited.
