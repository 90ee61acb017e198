# An asyncio feed ended for its second consumer

Topic: The Python client

Found by a model testing the fixes of the clients. No release had the fault.

## How it showed

Two tasks looped over one endless feed, and one loop ended without an error.

## Cause

Both waited for one fetch. The first took the only event, and the second took the empty buffer for the end.

## Fix

A consumer ends only once a fetch itself has found nothing.

## Test

`test_under_asyncio_a_feed_ends_for_none_of_its_consumers` in `test_iterators.py`.
