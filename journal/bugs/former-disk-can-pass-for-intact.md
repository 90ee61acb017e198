# A node's former disk can pass for intact

Topic: Old, damaged and misplaced disks

Found by a model testing start-up. It is fixed in part. No loss was shown.

## How it showed

Two nodes of three were rebuilt on new disks, and later rebooted on their former ones. Both started as unproven instead of setting those aside, if a node had been
added meanwhile, or if the disks had been replaced before the upgrade. The groups waited or answered rightly, since a cold start goes by the disks in the roster.

## Cause

`Evidence` holds a later disk against this one only if the `synced` beside `node.toml` names both, and they have the same groups.

## Fix

The new disk began with the groups of the old one, but each move overwrote that digest. `DiskHistory` now keeps a disk's first digest in a second entry. The file's format is the same, and second entries go before any disk is forgotten, so this costs nothing.

On a real cluster, a node was rebuilt, a fourth was added, and the first rebooted on its former disk. It set that aside.

## A clock that was set back

Found by a model that read the code. The former disk is kept if it has run since its successor did, as it may have on another machine, and that was judged by the wall times of their marks.
With the clock set back between the two disks, the former one always looked the later.

The history's order says which disk came later. If their times say otherwise, the former disk's own mark is now held against the history's copy of it, which has the same clock.
Within 5 s of each other, they show that it has not run elsewhere. A batch number cannot do that, since a crash leaves the copy any number of batches behind. No format changed.

A node that cannot write its history has only the witness, and still goes by the clock. `OldDiskTest.aReplacedDiskIsSetAsideThoughTheClockWasSetBack` shows the fix, and the test after it that a disk which has served elsewhere is kept.

## What stays

Dropping either condition would set aside data that may be the only copy.

- Groups may have moved before the new disk was first admitted. A disk that started from an outdated map, and never heard of some groups, looks the same.
- Releases before 0.2.0 kept no notes. A disk that only they used looks like one that the operator has brought in on purpose.

## Tests

In `OldDiskTest`: `aReplacedDiskIsSetAsideThoughGroupsHaveMovedSince`. Expected to fail: `aDiskIsSetAsideThoughGroupsMovedWhileItWasBeingReplaced` and `aDiskThatWasReplacedBeforeTheUpgradeIsSetAside`.
