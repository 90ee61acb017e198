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

@@GAINS

## What did not work

- **Prefetching.** Most of what is left is the first touch of a call that another core has written. So I read a few fields of every call in a tight loop, on arrival and before an entry's landing, for the misses to overlap.
  On one zone, the five places that had stalled took 0.57 µs before, and 0.77 with the loops, on a busy machine. The arrivals are a linked list, which is walked one miss at a time in any case. It was never committed.
- **A wrong guess: that the wrappers and the timer were most of it.** They were about a fifth. The rest is a flat tail of sixty small steps, each with its own cold lines.

## What is left

Admitting and answering could run beside applying, which should give one zone up to half as much again. But waiting claims, the disk gate and the check of new ids all read the state, so that needs a second copy of what they read.
