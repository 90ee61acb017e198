# A worker in one call, and asyncio

Topic: Tools

## The problem

The obvious worker was wrong. A claim in `asyncio.to_thread` went on after its cancel, and took a task that no code saw. Stopping took as long as the claim's wait. The example robots needed 113 and 148 lines, most of them recovery, and still drove on while a renewal hung.

## One loop that never waits

These were weighed by reasoning. Only the last was built.

| design | why not |
|---|---|
| A blocking loop for each handler | After a lost answer, one loop reads what the worker holds, and adopts a task whose answer is still on its way to another. It runs twice. |
| One thread that makes all calls in turn | Without a network it cannot end a grace or a claim. |
| **One thread that decides, to which calls and handlers post their ends** | It reads what it holds only while no call is under way, and after resolving those that timed out. Python and Java have the same loop. |

## Decisions

- **The lease is judged by the handler's own thread.** After a pause the handler may wake before the loop, so a flag would be late. It counts from when the renewal was asked for. A claim that waited for much of its lease is therefore renewed before its handler starts; any other costs no extra write.
- **A lapse stops the handler also under `hold`,** since a supervisor may release an overdue task at once. A `check` that blocks until the lease is renewed would leave the motors on.
- **Stopping is an exception.** With a flag, `while not job.should_stop` falls through and completes a task that was not done.
- **A successor waits two heartbeats.** An opening leaves the old process driving until its next renewal. Waiting out the lease would cover one that is cut off too, but costs each reboot five minutes.
- **A lost task's handler keeps its lock in the process.** With two handlers, a worker can claim again the very task that it has just lost.
- **A result that is refused makes the task dead.** A requeue would pick twice, and a completion without it would hide the loss.
- **A handler of the wrong kind is known by what it returns.** A model that tested it hid a coroutine behind a lambda, and 500 tasks died undone in 6 s. That now ends the worker, and any refused result earns a rest. A plain function under asyncio did its task seven times; its value is now the result.

## asyncio

An engine without I/O, under two drivers, would save threads, but needs a second HTTP and TLS layer with the same care for slow links, resets and receipts. Each copy already has a thread, so `viewq.aio` makes the blocking call on one more, and each verb is one typed line.
What threads lacked was cancellation. A cancelled operation now turns into its `resolve`, and the worker stops its claim in the same way. Whether the caller saw a result is known only on the event loop, so that decides on giving it back.

### Hundreds of calls in one process

My guess was that parked claims cost little. With 300 on one client and TLS, each took the process's own slowness for a node's, and hedged or pinged on a new connection. That never ended: it used 15 cores, and cancelling them took 68 s.
The hedge delay is now at least 5 ms for each call under way, and all calls together ping 50 times a second. Confined to four cores with their cluster, the same claims use 4% of one, and are cancelled in 0.9 s. A silent node costs them 2.6 s.

## Measured

On a busy machine, with three nodes. An idle worker stops in 29 to 78 ms in Python with TLS (ten runs), and 19 to 36 ms in Java without (three). A Python worker with 200 empty handlers finished 110 tasks a second, where its session alone made 190 operations: it sends one at a time.

## Tests

`acceptance/test_workers.py` runs one list of cases against all three workers, as processes that print each move. Its checker looks for two runs at one pallet, and one case has it catch a handler that never checks.
With Python's lease clock, successor's wait, lock in the process and giving back all taken out, the case for each failed, and so did the run with mixed faults.
The robots' scripted tests moved to `test_worker.py` and stayed in `RobotTest`, but for the crash loop: the cluster now counts restarts, so that runs against a real one.
