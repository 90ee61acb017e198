# A machine that was restored with its memory voted with old state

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

A group's messages may arrive before that heartbeat. The peer suspects the node until then, so three things are no longer taken from a suspect:
its promise, its request for one, and an append of a round that is past.

## What has no fix

The node is found out only by a process that saw it after the snapshot, and that has run and been its neighbour since. If every such node is down, restarted or
cut off, the others are in exactly the state that they would have if the machine had merely been paused since the snapshot. A group must go on
after a pause, so it goes on here. Telling the two apart takes a counter outside the machines. Keeping the counts on the peers' disks would cover
their restarts, but not their absence.

Two narrower gaps remain. A peer's count is up to one heartbeat, 30 ms, behind. And a restored process may sync as many batches as it forgot before it
meets a peer that knows.

## Cost

A heartbeat has 66 bytes instead of 26, which is part of this release's new protocol between nodes. A flush waits for the detector to trust each replica that it counts.

## Tests

`RestoredMachineScenariosTest`, whose `itDoesNotVoteWithAPeerThatWasAwayAllTheTime` is expected to fail, and `FailureDetectorTest`.
