# A Python worker with 300 handlers let every lease lapse

Topic: Workers

Found by a model testing the clients.

## How it showed

At 40 ms from a healthy node, with leases of 10 s, it completed 0 of 300 tasks in 120 s.

## Cause

A session sends one operation at a time, so a round of renewals took 300 round trips. Each lease was counted from before its wait in that line.

## Fix

A worker's session lets operations overlap: each task has one call at a time, and different tasks need no order. The loop has up to 64 under way, takes the longest due first, and counts a lease from when it begins the call.
All 300 tasks were then completed, each in one run. An asyncio handler's thread now sleeps until there is news, where it polled 50 times a second.

## Tests

`test_the_renewals_of_many_tasks_overlap` in `test_worker.py`.
