# A bad result during a failover ended a Java worker

Topic: Workers

Found by a model testing the workers.

## How it showed

A handler returned text that was not JSON while a node was paused. `run` threw `OutcomeUnknownException`, and the task stayed held, to be done again.

## Cause

One copy was refused and another unanswered. The worker took the unknown outcome for fatal.

## Fix

It resolves any operation that is left in doubt, as it did a cancelled claim, and then reports again.

## Tests

`WorkerDoubtsTest.aBadResultMakesItsTaskDeadThoughACopyWasLost`.
