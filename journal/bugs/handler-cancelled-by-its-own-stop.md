# An asyncio handler was cancelled inside its own stop

Topic: Workers

Found by a model testing the clients.

## How it showed

A handler did its task, awaited `worker.stop()` and returned. In 9 of 365 tries the task was requeued.

## Cause

`stop` ran on a thread, so the handler was suspended just as it was told to stop.

## Fix

From a handler or `on_completed`, `stop` waits for nothing, and so now never suspends.

## Tests

`test_a_handler_that_stops_its_worker_and_returns_has_done_its_task` in `acceptance/test_workers.py` keeps the event loop busy at that moment.
