# A recovery in the middle of an upgrade made an absent site set its data aside

Topic: Backups, founding and recovery

Found by a model that tested the operator's tools on real nodes.

## How it showed

A cluster from 0.3.0 had just risen to level 2 when one site lost power, before its next checkpoint. `viewq recover` for another site raised level 3 without those nodes. Back again, each set its intact data aside, and putting it back was refused.

## Cause

`OldData` took a disk from before level 2, in a cluster at level 3, for an old image: the level could not have risen without that node. A recovery's forced rise does just that.

## Fix

- `recover`, `replace-site` and `remove-site --discard` refuse the rise while another group has most of its nodes away. `--without-absent-groups` overrides that, since two sites may be lost at once. No page tells at which level a cluster began, so one that began with 0.4.0 is refused too.
- A node sets such a disk aside only if another node of each of its groups is ready. Otherwise it changes nothing, exits with 2, and names the way on.

The first way that it named was `viewq 0.4.0 node`. On real processes that halted at the first peer of level 3. The way that worked is to start the nodes cut off, stop them with SIGTERM once they are ready, and mend the link.

## Cost

An old image on a node whose groups have one replica, or whose peers are not ready, now needs a person.

## Tests

`LevelForRecoveryTest`, and `UpgradeMishapsTest.theFirstDiskAndTheFirstFilesJoinALaterLevel`.
The tester's script now stops at the refusal. A copy of it demands the refusal, and then follows each way on: both kept the site's task, with one replica.
