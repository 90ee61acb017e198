# Odd numbers changed a task's outcome

Topic: Workers

Found by two models, testing the clients and the workers.

## How it showed

| given | what happened |
|---|---|
| `statistics.mean` of a payload's numbers as a result | The finished task became dead |
| `GiveBackError(delay_ms=5000.0)` | The task became dead |
| Java's longest `job.sleep` | It returned at once, and the unfinished task was completed |
| Java's longest heartbeat, or grace | Renewals without pause, or an `ArithmeticException` |

## Cause

`Number` kept any argument as its text, and `statistics` gives it a fraction. A node refuses a delay with a decimal point. Java's sums of times overflowed.

## Fix

`Number` keeps only a string. A delay is rounded up, and a negative one is 0. Each `Duration` that a Java worker is given passes through one function, which caps it.

## Tests

`test_statistics_of_numbers_can_be_sent` in `test_exact.py`; `test_a_delay_may_have_a_fraction` and `test_the_longest_sleep_and_heartbeat_are_long` in `acceptance/test_workers.py`.
