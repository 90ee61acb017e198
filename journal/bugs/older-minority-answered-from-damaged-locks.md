# The last node on 0.3.0 gave a pallet to a second robot

Topic: Halts and the task board

Found by a model testing a rolling upgrade. It is fixed but for a moment of the upgrade, and is the other half of [an earlier bug](mended-replica-beside-damaged-ones.md).

## How it showed

Release 0.3.0 had damaged a lock, and two nodes of three were upgraded. One robot got a task with that lock at the old node, and a second got another at an upgraded one. The old node was then outvoted and halted, and the first claim was lost.

## Cause

Each replica answers from its own state, and the upgraded ones' votes let the old one go on. That began as soon as the second node stopped, since it later replayed those entries with sound locks.

## Fix

Where [damage was found](sound-store-taken-for-damaged.md), a release answers only while its own replicas are a majority (`OlderReplicas`).
0.3.0 cannot know that rule, so the upgraded replicas enforce it. Once the old ones in contact are no majority, nobody follows them, orders their messages or sends them the log. Their nodes then relay, as any does whose replica cannot serve, and apply nothing more to their damage.

- An upgraded node that has rebooted needs a majority of voters to admit it. Only then is an old replica sent the log, and no message is ordered meanwhile.
- Replicas of 0.3.0 differ, so not every upgraded one finds damage. Those that do tell the others.
- An upgraded minority that ties with old replicas copies them, since their answers are the ones that clients got.

Two other rules were rejected. Barring old replicas only once a majority is upgraded leaves the whole restart of the deciding node open. Letting the upgraded replica answer during that restart is wrong if the node comes back on 0.3.0.

## What stays open

An upgraded node replays the entries since its last checkpoint with sound locks, and [cannot compute what 0.3.0 did](mended-replica-beside-damaged-ones.md#what-cannot-work). If 0.3.0 acted on the damage in just those entries of the deciding node, that answer is lost.
After SIGTERM they are the entries between its last checkpoint and its exit, and after a crash those of some seconds. With robots taking damaged locks without a pause during that stop, one claim was lost in each of three runs, and in one a second robot got the pallet.

Damage that an old node does after the last upgraded one has started is not found, so that node goes on answering.

Two old nodes make those last entries stable by themselves, so no rule of the upgraded ones can prevent them. Their results can only be copied from an old node that still runs. Two ways were worked out, and not built:

| way | why not |
|---|---|
| The deciding node always copies an old one in place of replaying | The group would be down for a whole transfer in nearly every such upgrade, and the other upgraded replica could still differ |
| Copy only if the old node's last digest differs | Replicas would need a digest for each entry, and to go back to a state before what they have delivered. Copying an old node at the wrong time would lose far more |

An old replica that is needed again, because an upgraded node reboots or goes back, applies all that it has missed. A model testing this saw it outvoted and halted if robots had used damaged locks meanwhile. The group can then wait until that node is upgraded.

## Cost

Only groups in which damage was found pay. Such a group does not serve while the deciding node restarts, which took 4 to 10 s. Nor does it while an old node is down and the upgraded ones are still a minority; `status` then names the nodes to upgrade.
From then on it has only its upgraded replicas, so `can-stop --spare 1` says no until the old ones are upgraded.

## Tests

`DamagedLocksScenariosTest`. On real clusters, all nodes were upgraded in turn while robots tried a new damaged lock several times a second: four runs with three nodes, one with reboots and one with five nodes. None of 1,695 pallets went to two robots, and no claim was lost.
