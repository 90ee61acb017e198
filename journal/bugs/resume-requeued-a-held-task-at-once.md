# With `requeue_grace_ms`, a resume requeued held tasks at once

Topic: Leases, sessions and time

Found by a model that tested the operator's tools on real nodes.

## How it showed

A lease ran out in a quarantine, where no holder may extend. A second robot got the task and its pallet 0.0 s after `viewq resume`, though no lease was to end for 30 s.

## Cause

A resume used the hold that follows an outage, and `requeue_grace_ms` exists to override that one.

## Fix

From level 4, a resume also sets a hold of its own, which `Timers.run` and `Timers.nextMillis` both heed. It is one more field at the end of the ledger's row, written only once it is set. Below level 4 the bug remains, since replicas of 0.5.0 must requeue at the same entry.

The hold is the group's. So resuming a second zone delays the first one's requeues by up to 30 s more, which errs on the safe side.

## Test

`NewEraTest.aQueuesOwnLimitOnTheGraceWaitsAsLongAndNoTimerSpins`.
