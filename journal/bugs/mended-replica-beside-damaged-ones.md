# Beside 0.3.0's damaged locks, an upgraded node gave a pallet to a second robot

Topic: Commands

Found by a model testing a rolling upgrade.

## How it showed

Release 0.3.0 had [damaged a lock](released-task-left-its-lock-in-a-run.md), and one node of three was upgraded. A robot completed with `next` at an old node, and got a task with that lock. A second robot claimed another task with the lock at the upgraded node, and got it too.
That node was then outvoted, and the second claim was lost. If the node had been upgraded before the damage, it also halted, and did not start again.

## Cause

The damaged lock lacks a task, so on 0.3.0 `next` does not yield to it. A sound replica yields. Each answered from its own state until digests were compared.

## Fix

A replica now knows of possible damage in two ways: its repair found some, or it has applied the kind of entry by which 0.3.0 does it. At level 1 it then reports `KnownFault.IN_OLDER_PEERS`.

While such a replica's release has no majority of the group, its node relays all the group's requests, as if it had no replica, and passes its waiting claims on (`ReplicaHost.mayBeOutvoted`). It still votes. If it is outvoted, it copies the others.
The stored verdict says that a known fault explains it, since a restart may load a state from before that entry. Without such a sign, an outvoted replica stops as before.

## What cannot work

**Answering as 0.3.0 does.** Its replicas differ among themselves. The damage needs a task in a run, and `Runs.suits` goes by the cache's size and by the priorities that the process has seen since it started.
This was shown on three nodes that all ran 0.3.0, in one run each way. One node was restarted before a batch of 1,000, and so kept the batch's first task out of the run. Two robots got that task's lock, and the node was outvoted. Without the restart, one robot got it.

**Holding answers until a majority's digest agrees.** 0.3.0 sends a digest once a second, so every write would take that long. It would also not stop 0.3.0 from answering.

## What it left open

A node that still ran 0.3.0 beside an upgraded majority [answered from its damage](older-minority-answered-from-damaged-locks.md).

## Cost

One more hop for the requests of such a group, until its majority is upgraded. In that group, until the level is raised, a replica that bad hardware has changed copies the others and does not stop.

## Tests

`DamagedLocksScenariosTest`.
