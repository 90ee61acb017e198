# Leads that nobody has tried in 0.4.0

Models that tested or mended 0.4.0 suspected these from reading the code. None has been shown on purpose.

## Replicas and disks

- A crash after a repair has installed a snapshot, but before its verdict is cleared, may keep the node from starting if the level rose meanwhile.
- A stopped replica never departs, so it may hold up a drain. A throw in the directory's replica still halts its node.
- A sector that always fails to read counts as a passing error, so its node may never rebuild.

## Recoveries, backups and sites


## Tasks and Workers

- A Worker's full read of its tasks after an unknown outcome holds up its renewals on a slow link.
- After a restore, a cut-off predecessor that opens its session first may move beside its successor.
- A Python Worker has at most 64 calls under way. If requeues are ever held back for each task alone, its further tasks would not be.
- A Worker whose handler raises a long exception on a full disk may keep its task, since the requeue waits.

## Seen once

- At a load near 130, one of 60 openings without `Viewq-Replaces` that had waited out a pause of 170 ms ended a newer session. Two reruns at a load near 80 had none. The node may miss a short pause when it is starved.
