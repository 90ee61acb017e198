# Comparing the state machine with the last release

Topic: Testing

At level 2, this release and 0.4.0 apply one log, so they must defer the same operations, and every charge to `EntryBudget` is part of the log's format. The recorded log of 0.4.0 and `ResultDigestTest` noticed the loss of only 10 of 34 charges. `SameAsLastReleaseTest` runs 0.4.0's own jars beside today's code on seeded logs, and notices all 43 that level 2 reaches.

The two counts have different bases: the 43 are all calls that spend or earn work, steps or lanes, or that allow steps. `scripts/disable-charges` finds them in the source and disables one at a time.

## Options

| option | why not |
|---|---|
| Record more logs | A log holds only what its writer thought of. It cannot give the old release a new snapshot, and no longer run can be asked of it |
| Keep a copy of the old sources in the tests | A mass rename changes the copy too |
| Compare the budget's counters, or all rows | Every charge would show at once, but a state machine with other insides has neither. Rows also differ between correct replicas, by their caches |
| Drive both through `Dispatcher` | A follower builds no replies, and a sender would make timers and retries of its own |
| Reflection into the old jars | Most of the classes needed are private to their package, and the calls would be unreadable |

So one interface, `Machine`, has only bytes and JDK types. Its old side is compiled against the frozen jars when the test starts, which takes about a second. The two adapters look alike today. One is never to change, and the other changes with the state machine.

The commands are those of `EveryVerbTest`, in sessions, with long names, large texts and conditions added. Between them come timers, views, outages, recoveries, restores, revocations, new sites and splits, after which a run may follow the child.

## What it took to notice every charge

A charge shows only if it moves a deferral. So a fifth of the entries under small limits end in a row of the cheapest writes. The place where those begin to be deferred measures what the entry was charged.

The first version still missed four charges, and noticed two others late:

| charge | why | remedy |
|---|---|---|
| The search for idle queues, and comparing a large payload that has no hash | Only rows from 0.2.0 or earlier reach them | In a quarter of the seeds, 0.4.0 first applies entries with earlier versions by itself, and raises the level. That also gives today's code the jobs and locks of level 1 |
| The lane that a completion's second search earns | It needs two tasks that wait for the completed one, whose locks others hold | The clients sometimes plan just that |
| Clearing the fronts of a lock's lanes | Only level 1 reached it | It was deleted with that level |
| A purge's steps, noticed at seeds 20 and 75 | No read shows a zone that was split off | The old release opens today's snapshot, and counts its tasks |

Now 42 are noticed within the first 10 seeds, and the last at seed 12. The test runs 100. Seeds 1,000 to 4,999 found no difference.

## Wrong guesses

- That one replica could restart while the other ran on. A process that has seen a restart of the whole group counts leases down differently from one that started later. Both are right, so both now restart together.
- That 0.4.0's parser could drop the fields that came later. The lite runtime of protobuf cannot. `ComparedReply` lists them, which also makes each difference a decision.

## Limits

It does not compare when a replica wants its next timer, its forecasts of replies, or whom it wakes. No session lives for the 24 hours after which it expires. Charges that only level 3 reaches have no release to be compared with.
