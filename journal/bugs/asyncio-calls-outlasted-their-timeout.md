# Calls under asyncio outlasted their timeout

Topic: The Python client

Found by a model testing the clients.

## How it showed

With `timeout_s=1` and a frozen node, the last of 20 enqueues failed after 20 s.

## Cause

A call waited for its turn without a limit, and drew its deadline afterwards.

## Fix

The wait is bounded by the deadline, and counts towards it. The same calls now fail after 1.0 s.
`wait_for` around a semaphore would not do: before Python 3.12 it waits in a task of its own, which a later operation of the session can overtake.

## Tests

`test_aio_turns.py`.
