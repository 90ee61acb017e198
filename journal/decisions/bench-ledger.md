# The bench checks a zone without a lock for the whole zone

Topic: Tools

With `--zones 1`, a prototype of faster servers stopped near 285,000 operations a second, and 11 of a claim's 15 ms passed outside the nodes. All of the driver's
threads took one monitor, the zone's `Ledger`, two or three times an operation. Tasks and locks are now checked under 64 striped monitors each, and each fact
about a whole queue or zone is one atomic value. The checks are the same. In one run of the bench, waits for the ledger fell from 396 to 39. **That the rate rises
has not been measured**: the machine was far too busy.

## The checks, and what keeps each whole

| violation | compares an answer with | kept under |
|---|---|---|
| `UNKNOWN_TASK` | The claim's queues, and the numbers issued | An atomic counter |
| `DAMAGED_TASK`, `WRONG_ATTEMPT`, `CLAIMED_AFTER_COMPLETION` | The task's contents, updates, requeues and end | The task's stripe |
| `TASK_HELD_TWICE`, `WRONG_STATE`, `LOST_TASK` by id | Its last hold, and cancels in flight or answered | The task's stripe |
| `LOCK_HELD_TWICE` | The lock's last hold | The lock's stripe, taken second |
| `TOKEN_OUT_OF_ORDER` | The zone's latest claim | One compare-and-set |
| `CLAIMED_OUT_OF_ORDER` | The queue's furthest claim | One compare-and-set |
| `POSITION_OUT_OF_ORDER` | The highest position answered before it was sent | An atomic maximum |
| `LOST_TASK` by an empty claim | The claimable tasks, less four for each overlapping operation | One atomic number; an answer is counted after its effects |
| `MISCOUNTED`, `LOST_TASK` by a drain | The counts, once nothing is in flight | Adders |
| `NO_EFFECT`, `REFUSED`, `UNANSWERED` | Nothing shared | |

An ended hold was kept until 256 more had ended in the zone. A stripe keeps it at least as long, by a counter that the zone shares.

`LedgerRaceTest` gives a ledger two answers at the same moment, 1,000 times for each case. Its tests failed for each of four planted bugs: no monitors, a plain
write for either compare-and-set, and a plain write of a task's bit. `ManyThreadsTest` runs a fleet on four threads against a model cluster, with no fault and with nine.

## Options

Only the last was built.

| option | verdict |
|---|---|
| A ledger for each thread, with queues of its own | It changes the load, and nothing compares the claims of two threads. |
| A lock for each queue | The default load has one queue a zone. |
| Hand answers to one checking thread | That thread is the same limit, and a device needs the verdict before its next operation. |
| Stripes that keep 256 ended holds each | 64 times the memory for each zone. |
| **Stripes and atomic values** | Chosen. |

Less is done for each operation, too. A claim is compared with the random text in place, where the whole task was made again. A hold points at its task, whose id a
release used to parse again. An enqueue no longer copies its payload. The tasks are unchanged, so kept backlogs still serve: 400,000 had the same digest in both builds.

## Measurements

The machine's 32 cores had a load of 80 to 140, so threads seldom ran at the same moment, which hides most contention.

The ledger alone, with made-up answers for one zone and queue: about 2 million operations after as many to warm up, old and new in turn, three times.

| | old | new |
|---|---|---|
| One thread, simple: CPU an operation, ns | 610; 579; 710 | 603; 540; 524 |
| Four threads, simple | 628; 631; 887 | 837; 623; 880 |
| Four threads, warehouse | 802; 790; 1,124 | 988; 1,216; 996 |
| Four threads, simple: times blocked in a million operations | 136; 357; 323 | 381; 184; 290 |
| Four threads, warehouse | 342; 903; 2,828 | 306; 415; 401 |
| Bytes allocated an operation, simple; warehouse | 796 to 890; 916 to 941 | 599 to 641; 695 to 701 |

So it allocates a quarter less, and takes no less CPU on four threads; on the warehouse's tasks perhaps more. I had expected the counts of blocking to differ widely.
A likely reason that they do not: a thread that loses its core inside a stripe soon stops the others, which visit every stripe within microseconds.

The whole bench, once each, with one node of 0.4.0, `--zones 1 --threads 4`, and the flight recorder noting every wait for a monitor: 396 waits for `Ledger` before, and 39 for
stripes after. The runs answered 99,000 and 69,000 operations in their measured halves.

## What is left

The ledger takes under 1 µs of the 8 that the driver spent on an operation at saturation. The profile's hottest methods are the Java client's and Protobuf's.
`Recorder`, which scenarios use, and the queue of samples in a warehouse's driver still have one lock for their process. The simple load at saturation uses neither.
