# A disk that was too small slowed the others' enqueues

Topic: Full disks

Found by a model that repeated the test of [the small disk's deadlock](small-disk-deadlock.md) on a loaded machine.

## How it showed

One disk of three was too small. In two runs of six, enqueues then got `overloaded` for over a minute, "while a replica catches up", although a majority had room.

## Cause

The small node had paused its log, but still answered. So the others kept their logs for it, and once those were half way to the cap, they paced enqueues to make
the rest last ten minutes. That buys time for a copy that is under way, and this replica could take nothing.

## Fix

`DiskGuard` tells the log which groups have a replica on a low disk. What they want is still kept up to the cap, but it slows nobody, and losing it does not double the reprieve.

## Cost

At first, another replica that was copying the same group lost its reprieve too. See [low-disk-could-not-be-replaced.md](low-disk-could-not-be-replaced.md).

## Test

`CrowdedLogTest`.
