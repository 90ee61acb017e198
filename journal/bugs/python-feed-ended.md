# Python's endless feed ended

Topic: Feeds and searches

Found by a model testing the clients.

## How it showed

A reader caught a timeout and went on with the same iterator, which ended in silence. Another, with one address, failed when its former token was revoked, though it had a good one.

## Cause

The feeds and listings were generators, which any exception finishes. With one address, a 401 was believed at once.

## Fix

They are iterators that keep their cursor. Under asyncio, what a cancelled read had fetched is kept for the next.
After a 401, any call is sent again if the token has changed, up to six times.

## Tests

`test_iterators.py`.
