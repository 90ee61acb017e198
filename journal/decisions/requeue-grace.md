# A limit on late requeues

Topic: Tasks and storage

## Problem

A holder that asks in time keeps its task, so a requeue waits up to 15 s after a node's loss, 30 s after an outage, and without limit under overload. A robot that halts by itself when its lease lapses gains nothing from that.

## Decision

Three things hold a requeue back: the sequencer's word of waiting holders, the hold after an outage, and the renewal of a lease whose holder's command is deferred.
Exempting a queue from the first alone was the small change. But "at most that late, except..." is no rule that a floor can plan with, and the hold stops the timers from looking at any queue.

So a queue with `requeue_grace_ms` has its lease alarm in a second index, later by the grace, which only a quarantine stops. Its leases are not renewed for a deferred command, since the limit counts from their end. Other queues pay one test of a field when their alarm moves.

The default is no number, since today's wait has no limit. `null` counts as absent in a request, so the highest value stands for it, and the queue can then be forgotten again.

## Figures

In the simulator, with a node rebooted 50 ms before a lease ends, the task is ready within 1 s at a grace of 0. The same story allows 16 s by default.
A lapse takes 8.9 µs without the setting and 8.5 with it among 2,000 leases, and 4.9 and 6.5 among 200,000 (one run of the state machine alone).
