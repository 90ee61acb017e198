# Turns during a job

Topic: Tasks and storage

**The problem.** At 30,000 operations a second, a group's longest claim took 238, 285 and 444 ms while 100,000 dependants were unblocked, cancelled, or cancelled down a chain. The target is 100. One node alone had shown 19 to 70 ms.

## How it was found

`--scenario steps` ran twice on five nodes at 10,000 a second, on a busy machine. Each replica logged every entry of the job, with its lag and its length. The longest claims took 25 to 426 ms.

| suspect | what the trace showed |
|---|---|
| The window includes the loading | Only a claim that is still open from it. Loading ends first. |
| A write-back stalls | During the first five jobs, 38 ms at most, and mostly under 20. |
| Cold code | The worst job was the last. The command's own 1,024 steps took 35 to 46 ms the first time, and 22 to 37 the third. |
| Followers fall behind | By 101 ms at most in the first five jobs. One with a claim of 164 ms had no lag over 57. |
| **A follower's turn does not end** | Followers applied the job without a break for up to 828 ms, while they lagged by 87 at most. |

An entry of a job takes 6 to 14 ms on average. A turn runs up to 64 events, also those that arrive meanwhile, and only then takes requests and sends them. The sequencer sends the next entry at the end of its own turn, so its turns were short, and one node alone showed nothing.
But a follower that was just one entry behind always found the next one waiting. Its claims had not even been sent.

Followers were always that far behind, since they let deliveries gather up to 16 KiB or the next tick, and a job's message has about 15 bytes. And the sequencer had a second of credit before its first rest.

## Options

| option | verdict |
|---|---|
| **While a group has a job, each delivery ends its turn's events** | Chosen. |
| **Such deliveries do not gather** | Chosen. It costs a wake-up for each entry, in that group and for that time. |
| **Jobs have 250 ms of credit, not 1,000** | Chosen, for a follower that is slower than the sequencer. A long job can take up to 0.75 s longer. Leases and delays keep their second unless a job runs beside them. |
| A time limit on every turn | Covers floods of requeues too. But a node that is short of CPU would take more requests for each delivery, which changes how it behaves under overload. Not built. |
| Pace jobs by the followers' lag, like batches | One node that stays behind would hold a recall to four entries a second. Not built. |

The three were not timed apart. `WorkerThreadsTest` and `RunningOperationsTest` test the short turn and the rest. That the host asks for such turns shows only in the benchmark.

## What is left

At full load the longest claim then took 67 to 365 ms, and claims' p99 during a recall 32 to 117 ms. Both were worst in the first trial.
Another trace of `--scenario steps` had three nodes on 12 busy cores, 10,000 operations a second, [huge pages](huge-pages.md) and [less inlining](saturation.md). The longest claims of its six jobs took 46 to 101 ms.

| of 3,494 entries during jobs | ms |
|---|---|
| Median, p90 and p99 | 12; 23; 41 |
| The longest, which had no timer message, and so probably the command's own 1,024 steps | 103 |
| The longest write-back within one of the 40 slowest | 25 |

So the entries themselves are what a claim waits for, and it can wait for two or three. The command's 1,024 steps are part of the log's meaning, and changing them needs a new version of it.
A timer message does carry its own limit, so the sequencer could ask for fewer steps while entries are slow. That was not built: it leaves the longest entry as it is, and more round trips would threaten a recall's 2 s.
