# A recovery waited for ever on a low disk

Topic: Backups, founding and recovery

Found by a model that tested the recoveries. It came with [the rule that sets a doubtful tail aside](recovery-applied-aborted-operations.md), and was never released.

## How it showed

Two of three disks were lost. The third had a group of two tasks, one unconfirmed claim at the end of its log, and 400 MiB of 2 GiB free.
`viewq recover` printed `Still copying group 0.` without end, and only the node's log named the disk. No task could be worked off to make room, since the group did not serve.

## Cause

A copy in `set-aside/` was refused as soon as the disk was down to its reserve, whatever its size. That rule was made for copies that no group waits for.

## Fix

A replica's own copy may take as much of the reserve as a state transfer, which is at least half. Copies of standbys and of splits keep the old limit.
If a copy fails, the replica's status says so, and `viewq recover` prints what each replica waits for.

The cost is that the copy keeps its part of the reserve until the operator deletes it. A busy group that is larger than the room still waits for more space, where 0.5.0 went on and risked applying aborted operations.

## Tests

- `FullDiskTest` sets a replica aside within the reserve, and sees that the last of it is spared.
- `DoubtfulTailScenariosTest` now also demands that the status names the remedy.
