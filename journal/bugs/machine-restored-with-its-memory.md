# A machine that was restored with its memory voted with old state

Topic: Old, damaged and misplaced disks

Found by reading the code. The manual gave it as a limit.

## How it showed

A and B acknowledge a task while C lags. B's machine is put back to a snapshot from before that, and A dies. B and C form a view
without the task.

## Cause

The witness tells an old disk from a current one because it is in the machine's memory. A snapshot with memory takes both back, and
so does any other record on that machine.

## Fix

The peers are witnesses too. Each heartbeat carries the sender's count of synced batches, and the count that it last saw of the
receiver (`Milestone`). A node that is shown more than it has marks its disk as old and stops, and its next start is blank, as with any old disk.
Only the node itself judges, by a count that never falls, so no late or reordered heartbeat can condemn a sound disk.
A restarted process compares the count that it found, since it may have synced as much again before it meets the peer.

A group's messages may arrive before that heartbeat. The peer suspects the node until then, so three things are no longer taken from a node that is out of contact:
its promise, its request for one, and an append of a round that is past.

## What stays open

The node is found out only by a peer that saw it after the snapshot, and that has been its neighbour since. That peer may have restarted, and the machine may have rebooted: see [two images](two-images-undid-confirmed-work.md).

**No fix is possible** if every node that saw it is down or cut off, or if none did. The others are then in exactly the state that they would have if the machine had merely been paused since the snapshot.
A group must go on after a pause, so it goes on here. Telling the two apart takes a counter outside the machines.

**These could be narrowed, and were not:**

| gap | what would narrow it | why it was left |
|---|---|---|
| A peer's count is up to one heartbeat, 30 ms, behind | Acknowledging only what the other peers have heard of | It would add a round trip to every answer. |
| A restored process syncs as many batches as it forgot before it meets a peer that knows | A digest of the batches in place of a count | A node would have to keep the digests of its past. |

## Cost

A heartbeat has 66 bytes instead of 26, which is part of this release's new protocol between nodes. A flush waits for the detector to be in contact with each replica that it counts.

## Tests

`RestoredMachineScenariosTest`, whose `itDoesNotVoteWithAPeerThatWasAwayAllTheTime` is expected to fail, and `FailureDetectorTest`.
