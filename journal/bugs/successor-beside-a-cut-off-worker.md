# A successor drove beside a worker that was cut off

Topic: Workers

The manual admitted it, and a model testing the admitted limits showed it on real processes.

## How it showed

A worker lost its network in the middle of a task, and a second process started under its name. That moved after 4.3 s, and both passed `job.check()` for one pallet.

## Cause

The successor waited two heartbeats, in which only a predecessor that is in reach hears that it has lost. One that is cut off moves for nine tenths of its lease.

## Fix

A task that a new session inherits waits for all that remains of its lease. That covers a predecessor of any release and with any heartbeat. Three other ways around the wait are closed too:

- The successor renews while it waits. With a shorter `lease_ms` of its own, it would have let a third process start too soon, so it asks for at least the rest of the wait.
- Java's clock for leases takes a wall clock that is set forward for sleep, and devices set theirs just after a boot. The wait uses the monotonic clock. This has no test.
- A worker whose session has expired may find that another process has had its name meanwhile. The task's `resumed` shows that, and it then waits as a successor does.

By reading, the wait also covers a claim that is replayed to a superseded session, since the older Worker counts that lease from when it first asked.

| rejected | why |
|---|---|
| Halt every handler after a few missed heartbeats, and wait only that long | Robots would stop in each gap of the Wi-Fi, whatever their lease. A predecessor of 0.3.0 would still move |
| A lock file, to prove that the predecessor is dead | It says nothing of a spare device, and a cloned image has the same file |

**The cost** is that a robot which reboots in the middle of a task stands still for up to a lease, where it stood for 4 s. A cancel or recall of that task waits as long.
From a kill to the next move took 299.5 to 299.6 s with the default lease, and 14.5 to 14.7 s with one of 15 s, in one run of each of the three workers.

## Tests

`test_a_successor_waits_out_the_lease_of_a_process_that_may_be_cut_off` in `acceptance/test_workers.py` failed for all three workers. `WorkerDoubtsTest` and `test_worker.py` have the expired session.
Three older tests resumed tasks with the default lease, and now have leases of 3 or 10 s: the successor's, the crash loop's and the example robots'. Their assertions are the same.
