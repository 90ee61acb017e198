# Old disks formed a view that looked ready and refused every request

Topic: Backups, founding and recovery

Found by the simulator, and repeated on real processes by a model that ran the project's admitted bugs.

## How it showed

A site's group was recovered. Two nodes came back from older images while the uplink was down, and formed the old history with the third. Once the link returned, every request got 503, but `status` said that all groups served, and `recover` found nothing to do.

## Cause

The host refused requests once the map showed a later era, but only a flush checked that era, and nothing began one.

## Fix

A sequencer gives up once its assignment has a later era than its epoch. The group then waits, which `status` shows and `recover` mends.

## Test

`ForgottenScenariosTest.aGroupThatOldDisksFormAgainAfterItsRecoveryWaitsAndCanBeRecovered`, which asserted the wrong outcome before.
