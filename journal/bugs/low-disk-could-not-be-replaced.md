# A node with a low disk could not be replaced under load

Topic: Full disks

Found by a model reviewing [an earlier fix](small-disk-slowed-the-others.md), which caused it. No release had it.

## How it showed

One disk of three was low, and its node was replaced by one behind a link of 100 Mbit/s, while 7 MB/s of tasks came and went. The newcomer copied the group
again and again. Without the low disk the move took a minute. Nothing was lost.

## Cause

A group with any replica on a low disk got no reprieve, even if that node had since stopped. So the log was trimmed at its cap before each copy was done.

## Fix

The group forgoes its reprieve only while every trusted replica with room is a member. A newcomer, or a replica that is being rebuilt, is none until it has caught up.

## Cost

While such a replica catches up, enqueues are slowed as they are without a low disk, and possibly sooner, since the log is also kept for the low one.

## Test

`HealthTest.aLowDiskCostsNoReplicaWithRoomItsReprieve`.
