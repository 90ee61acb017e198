# A node whose disk was too small hung for good

Topic: Full disks

Found by a model testing the storage.

## How it showed

One disk of three was small, and a load over many groups outgrew it. Its node gave up no replica, and was still not ready minutes after every task had been cancelled.

## Cause

Two guards waited for each other. `OverflowGuard` paused the log. Entries went on gathering, a window for each group, until the ordering thread stopped reading its links to save
the heap. A replica may be given up only on its sequencer's word, which could then not arrive.

## Fix

The links are read while the log is paused. Once a sixteenth of the disk's room has gathered, followers pass over entries and sequencers order none (`Replica.refuseEntries`).
If the group of the largest replica cannot spare it, the next is tried, down to an eighth of its size.

The first attempt held back only the followers, and only at the heap's bound. The node then gave replicas up, but freed nothing: its sequencers had gathered 20 MiB,
which had to be written before the first drop, and filled the disk.

## Cost

Under heavy load, the groups that such a node sequences may wait until it reports itself stuck, a few seconds after the pause.

## Test

`SmallDiskTest` runs three nodes, one on a file system of 64 MiB. Before the fix it had not ended after five minutes.
