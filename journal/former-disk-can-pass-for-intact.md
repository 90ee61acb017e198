# A node's former disk can pass for intact

Found by a model testing start-up. It is open. No loss was shown.

## How it showed

Two nodes of three were rebuilt on new disks, and later rebooted on their former ones. Both started as unproven instead of setting those aside, if a node had been
added meanwhile, or if the disks had been replaced before the upgrade. The groups waited or answered rightly, since a cold start goes by the disks in the roster.

## Cause

`Evidence` holds a later disk against this one only if the `synced` beside `node.toml` names both, and they have the same groups.

## Why it stays

No fix was tried. Dropping either condition would set aside data that may be the only copy.

- A later disk with other groups may have started from an outdated map, and never heard of this one's. The note has only a digest of its groups, so that cannot be told from a move.
- Earlier releases kept no notes. A disk that only they used looks like one that the operator has brought in on purpose.

## Tests

Expected to fail, in `OldDiskTest`: `aReplacedDiskIsSetAsideAfterTheNodesGroupsHaveChanged` and `aDiskThatWasReplacedBeforeTheUpgradeIsSetAside`.
