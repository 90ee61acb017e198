# A recovery or promotion prolonged the retry window by the whole outage

Topic: Leases, sessions and time

Found by a model that ran the project's admitted bugs on real processes.

## How it showed

With a window of 10 s, a retry was answered 36 s late after a recovery, and 47 s late after a promotion. Nothing was applied again.

## Cause

Downtime counted only if a majority had a reading of it. Empty disks have none, and nor has a standby's copy.

## Fix

A recovery goes by the lowest reading among the replicas that have one. If none has, its candidate takes its own wall clock, and the offset to elapsed time that the state already keeps for dating events. No format changed.

## Cost

One wall clock can now decide the downtime. If it is ahead of the clock that made the offset, results and finished tasks are forgotten that much early. Results have a second to spare.

## Tests

`RetryWindowScenariosTest.afterARecoveryFromOneDisk`, and `SurvivingReplicaTest` for a promotion.
