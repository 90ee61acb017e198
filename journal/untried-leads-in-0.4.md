# Leads that nobody has tried in 0.4.0

Models that tested or mended 0.4.0 suspected these from reading the code. None has been shown on purpose.

## Replicas and disks

- A crash after a repair has installed a snapshot, but before its verdict is cleared, may keep the node from starting if the level rose meanwhile.
- While 0.3.0's damage to a lock is latent, a mended replica may answer unlike two older ones, and be outvoted. [Two replays](level-2.md) point the same way.
- A stopped replica never departs, so it may hold up a drain. A throw in the directory's replica still halts its node.
- A sector that always fails to read counts as a passing error, so its node may never rebuild.

## Recoveries, backups and sites

- A cursor of 0.3.0 that has yet to begin in a group may get a needless 410.
- A parent that is split and then started empty may hide events from a reader that had passed none of its events.

## Tasks and Workers

- With an update ahead of a recall of the same queue, claims may wait for the whole update, and a Worker's renewals behind them.
- `next` may pass over a queue that a recalled task's dependants are about to reply to.
- A replayed claim of a superseded session revokes nothing, so an older Worker may begin a task that its successor has.
- A Worker's full read of its tasks after an unknown outcome holds up its renewals on a slow link.
- After a restore, a cut-off predecessor that opens its session first may move beside its successor.
- A Python Worker has at most 64 calls under way. If requeues are ever held back for each task alone, its further tasks would not be.
- A Worker whose handler raises a long exception on a full disk may keep its task, since the requeue waits.
