# One object for a request, from its port to its reply

Topic: Speed and overload

## The problem

Outside the state machine, the apply threads took a sixth of a saturated cluster's CPU, and on one zone they took about half of the thread that bounds it.
A profile showed no single cause. A write was wrapped five times on its way in: for its connection, the holders' waits, rerouting, the deadline and the dispatcher. It then got a timer, a queued task, a flight, a key and two map entries.
Its price was worked out from protobuf again at every step, and its reply was built and measured on the group's thread. It had three deadlines, and `OrderedCalls` had to remember to give back a large call's room in thirteen places.

## The design

- **One `Call`.** A port makes a subclass that knows where the reply goes. It is priced and dated once, on the port's thread, and linked through its own fields into the group's arrivals and the port's answers. Only a request that goes on to a second replica gets a second call.
- **One permit.** `Call.release` is the only way out, and `Admission.release` gives back the budgets, the turn of a large call and the task that woke a claim. A call that goes on without being sent gives its turn back in one place, after `multicastOrDivert`.
- **One deadline**, counted from the offer. It used to start again when the dispatcher first saw the call, so a call that is queued for two seconds now has two seconds left, not four. Its copy expired by the first date anyway.
- **One list by age for each client thread.** `CallDeadlines` looks at its old end ten times a second, and answers where a blocked dispatcher has not. The holders' waits read the same list. A waiting claim would hide the calls behind it for a minute, so the list has a lane for each second of wait.

`Window`, `FairQueue`, `BulkPace`, `Throttles` and the budgets kept their rules, and their tests. A throttled write is now checked before it is refused, since checking has become part of reading it.

### Whose list?

| list | why not |
|---|---|
| The group's queue of arrivals, with the watchdog behind the dispatcher | It keeps answered calls alive behind a stuck one, or else the watchdog pays a cache miss for every call |
| The dispatcher's | Its lock and links would be work for the one thread that has none to spare. It would not see the holders' commands that are passed on |
| **The client thread's** | Chosen. That thread touches the call at both ends anyway, and nobody else wants its lock |

## Each change's gain

These are CPU microseconds an operation on all five nodes' apply threads, outside the state machine, its reading of the log and its write-backs. They come from async-profiler in `./viewq bench`, on a quiet machine with 32 AMD EPYC cores and the data in memory.
Each is one run. The warehouse had 10,000 devices and 300,000 tasks. The later build also has the one-pass check and the new state machine.

| | before | after | the aim |
|---|---|---|---|
| Saturation, 64 groups | 11.1 | 4.0 | 2.3 |
| One zone | 7.6 | 2.8 | |
| Warehouse at 30,000 a second | 40.1 | 25.5 | 19 |

The changes were not timed alone. Their gains at saturation are read from those two profiles, as the methods that each replaced.

| change | before | after |
|---|---|---|
| The result crosses to the client's thread as bytes, and is not measured here | 1.49 | under 0.05 |
| No wrappers and no timer on the way back | 0.71 | under 0.05 |
| No queued task and no wrapper on the way in | 0.86 | 0.22 |
| Priced once | 0.80 | 0.11 |
| Flights in the call, and one table look-up for a session's only write | 1.06 | 0.11 |
| The log's message is drafted on the client's thread | 0.90 | 0.25 |
| A former fingerprint is looked for only if the JSON repeats a name | 0.45 | 0 |

Part of the last gain only moved, since that look-up had warmed the session for applying.
A tick now looks through the waiting places only if a call is nearly due (`DueCalls`). On a busy machine at 30,000 a second, ticks took 1.7 µs before and 0.5 after, in two runs whose load differed.

## What did not work

- **Prefetching.** Most of what is left is the first touch of a call that another core has written. So I read a few fields of every call in a tight loop, on arrival and before an entry's landing, for the misses to overlap.
  On one zone, the five places that had stalled took 0.57 µs before, and 0.77 with the loops, on a busy machine. The arrivals are a linked list, which is walked one miss at a time in any case. It was never committed.
- **A wrong guess: that the wrappers and the timer were most of it.** They were a seventh.
- **Measuring on a shared machine.** At a load of 60 to 100, the first step seemed to gain a fifth, and sleeping and waking seemed to cost 2 µs at 30,000 a second. With idle cores to wake, they cost 10.

## What is left

Both aims were missed. At saturation no method has more than 0.3 µs, and the largest are first touches of what another core wrote. At 30,000 a second, 10 of the 25 µs are the kernel's sleeping and waking, which did not change.

One zone went from 142,000 to 200,000 operations a second. Seven eighths of its apply threads' time is now the state machine, and on a shared machine its five replicas were equally busy. So running admission beside applying would gain little, and I did not build it.
