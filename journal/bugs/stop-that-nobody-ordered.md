# A handler that was cancelled by other code ran without limit

Topic: Workers

Found by a model testing the workers.

## How it showed

An asyncio handler awaited a child task that it had cancelled. With `max_attempts` 3, it ran 508 times in 10 s.

## Cause

Any `CancelledError` was taken for the worker's stop, which counts no attempt. All three workers also believed another job's stop exception.

## Fix

A stop is believed only if this job has given that reason, or if `run` was cancelled too. Anything else is a crash.
The job's own stop is now known inside an `ExceptionGroup`, `ExecutionException` or `CompletionException`, where it had used up an attempt.

## Tests

`test_its_own_stop_may_be_wrapped_but_another_jobs_is_a_crash` in `acceptance/test_workers.py` failed for all three workers.
