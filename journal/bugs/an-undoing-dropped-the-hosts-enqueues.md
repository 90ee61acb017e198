# Undoing a false alarm dropped what the host had confirmed

Topic: Backups, founding and recovery

Found by a model that followed leads from reading 0.5.0.

## How it showed

In the quarantine the host confirmed an enqueue and a cancel. The manual's two steps then exited with 0, without `--force`. The order was gone, and a robot got the cancelled task.

## Cause

The command asked only whether a zone had been resumed. A quarantine stops claims, and nothing else.

## Fix

`WorkSincePromotion` has each serving group's sequencer count its events since the kept position, before the question to the operator and again after it. Any event, or a group that cannot say, needs `--force`. The manual's undoing now goes through `gap` and `discard`.

An enqueue in the moments between the last count and the fence is still given up without `--force`, and only `gap` lists it. Stopping the host first would be the promotion itself.

`PromoteTest.aFalseAlarmIsUndoneWithTheSplitAndTheTaskInItsGap` shows it.
