# A worker in a second child of fork repeated operation IDs

Topic: Workers

Found by a model testing the clients.

## How it showed

A watchdog made one Python `Worker`, and ran it in a new child after each crash. The second child's renewals were answered by replays of the first's, so its lease ran out while `job.check()` passed, and a second robot took the pallet.

## Cause

The key of the session's opening was drawn when the worker was made. Each child so got the same session, and numbered its operations from 1.

## Fix

`run` draws the key, and makes the worker's thread. Such restarts now also count towards `max_resumes`.

## Tests

`test_each_child_that_runs_one_worker_opens_a_session_of_its_own` in `test_fork.py`.
