# The survivor of a recovery answered no read

Topic: Backups, founding and recovery

A model that tested the core saw it in the code, but could not show it. Another, which checked clients' records, then did.

## How it showed

On three real nodes, a follower behind a link of 2 Mbit/s was asked for a task just as a bulk load left it behind. The other two disks were then lost, and the group was recovered from that follower.
Its `/ready` gave 200, but it answered every read with `no_quorum`, after 4 s. The other nodes answered. That node's reads would have worked again once the new log had passed the old index, or after a restart.

The first tries missed it. A stream of reads keeps the index close to what the follower has, and after 2 s of stale news it passes reads on. It takes one read in the first two seconds of the lag.

## Cause

A replica has one exchange with the sequencer for all its barriers, and begins the next only when it has delivered the index in the answer. Within an era that index is stable, and so is always reached.
A recovery goes on from a shorter log, and the replica went on waiting for an entry of the lost history.

## Fix

When its route leads to another era, `Barriers` begins the exchange anew, under a new id, so that a late answer from the old era does not count. That costs one comparison for each drain.

## Test

`SurvivorScenariosTest.aSurvivorThatLaggedWithAReadUnderWayAnswersReads` got `NO_QUORUM` without the fix. Its first draft passed without it, since a simulated call turns to another node. It now sends one copy.
