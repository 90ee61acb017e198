# A stale release after a revival

Topic: Leases, sessions and time

Found by a model testing the dashboard.

## How it showed

A dialog that had stayed open still released its task after that had died, been revived and been claimed by the same robot. It could also cancel a task whose cancellation had arrived just before.

## Cause

`expect` had only the state, the holder and the attempt, and a revival resets the attempt.

## Fix

`expect` also takes `cancel_requested` and `episode`. A search gives the episode: it is the task's ticket, which is new at each claim and death and is never used twice, so it also tells apart two tasks that had one id.
It needs no stored field, so tasks that are held across the upgrade have one.

## Cost

Two optional fields in `Expected`, and one in a search's tasks.

## Tests

`ReleaseTest`, and `acceptance/test_openapi.py` over HTTP.
