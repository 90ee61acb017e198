# A stopped worker ended its successor, or waited for itself

Topic: Workers

Found by a model testing the workers.

## How it showed

A worker was stopped without a network. When that returned, it opened a session, which ended the spare device's.
Apart from that, `stop` from `on_completed` hung a Java worker, and stopped a Python worker's renewals.

## Cause

The loop ended without ending its opening, which retries for ever. `on_completed` runs on the loop's thread, for which `stop` waited.

## Fix

A worker that stops without a session cancels its opening: at once if it holds nothing, and otherwise when `run` returns, and then `stop` returns false. A copy that is still on its way names the generation that it replaces, and so ends no later session.

`stop` does not wait on the loop's thread, and Java's wait has a bound. Whatever `on_completed` throws is logged; `sys.exit` there had hung `run`. Under asyncio, a coroutine that it returns is now run.
The manual has the worker's states.

## Tests

`test_a_worker_that_was_stopped_without_a_network_never_opens_a_session` and `test_a_stop_from_on_completed_lets_other_handlers_finish` in `acceptance/test_workers.py`.
