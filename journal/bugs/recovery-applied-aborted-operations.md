# A recovery applied aborted operations, changed answers and hid events

Topic: Backups, founding and recovery

Found by a model that ran the project's admitted bugs on real processes. Release 0.5.0 knew of it, and had weakened guarantee 2 with an assumption.

## How it showed

A sequencer was cut off, and logged a cancel, an enqueue and a claim. The other two resolved the first two as `aborted`, gave the claim another task, and lost their disks.
After `viewq recover`, a confirmed task was cancelled, the claim's retry got another task than the first time, and one reader missed an event without a 410.

## Cause

The recovery's view followed the whole adopted log, and so made its unstable tail stable.

## Fix

Unless a majority of the roster's disks answer, the view follows the last entry known to be stable. The rest is set aside and listed, and its tasks are saved. See [the decision](../decisions/where-an-era-begins.md), which has the cost.
A promotion from a surviving replica takes the same path. The assumption is gone from the guarantees.

## Tests

- `EraScenariosTest`: the test that asserted the wrong outcome now asserts the right one.
- `DoubtfulTailScenariosTest`: a follower that was cut off with its sequencer, a busy survivor of either role, an idle group's last write, a full disk, and a majority of disks.
- `SurvivingReplicaTest`, `LeftOutEntriesTest`, and `RecoverCommandTest`.

## Still open

An undoing of a promotion had [the same bug](undoing-applied-an-aborted-operation.md), and still has it if the host is lost too.
