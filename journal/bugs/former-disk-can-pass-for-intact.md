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

## What stays

Dropping either condition would set aside data that may be the only copy.

- Groups may have moved before the new disk was first admitted. A disk that started from an outdated map, and never heard of some groups, looks the same.
- Releases before 0.2.0 kept no notes. A disk that only they used looks like one that the operator has brought in on purpose.

## Tests

In `OldDiskTest`: `aReplacedDiskIsSetAsideThoughGroupsHaveMovedSince`. Expected to fail: `aDiskIsSetAsideThoughGroupsMovedWhileItWasBeingReplaced` and `aDiskThatWasReplacedBeforeTheUpgradeIsSetAside`.
