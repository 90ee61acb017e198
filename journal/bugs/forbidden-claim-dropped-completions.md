# A forbidden claim made a worker drop its completions

Topic: Commands

Found by a model testing the fixes of the clients.

## How it showed

A bearer token was renewed without one of the worker's queues, and four handlers then finished. One task was reported. Three stayed held, and ran again at the next start.

## Cause

Only the worker's first forbidden completion was sent again without its claim. The second made it fail, as did the next plain claim, and a failed worker reports nothing.

## Fix

Each task's report gets the second try. A forbidden claim stops the worker without a grace period, so it reports what it holds before `run` raises the error.

## Tests

`test_busy_worker.py` and `BusyWorkerTest`.
