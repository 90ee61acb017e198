# A bulk release damaged a lock, and a later claim halted every replica

Topic: Halts and the task board

Found by a model testing the task board.

## How it showed

Dead tasks with locks were released with `where`, while another bulk operation ran in the zone. Those locks had other tasks in runs.
A later claim halted every node with "a lock is taken twice", and so did each restart.

## Cause

A lock with tasks in a run may have no others. Only the code that offered a task to a run saw to that.
A release beside another operation must leave the task its row, so it went around that code. It also left the lock out of `RecentKeys`, so an enqueue in flight took it for unused.

## Fix

`Lifecycle.waitAgain` is the only way back to waiting. It always notes the lock and takes it out of its run. Runs are each replica's own, so this needs no level.

`LockRepair` mends stored damage as a board opens. Mending a lock when it is next touched was rejected, because the damage spreads: code that trusts the rule marks the lock's index as empty without reading it, and the next write then drops its tasks.
Every path would have needed a check, for ever.

The ledger now ends with a byte that 0.3.0 ignores, and drops when it writes. So the repair runs once for each store, snapshot or backup that 0.3.0 wrote last, also after a node has gone back.

Random commands were run on the classes of 0.3.0, and 23,986 of their stores were opened with the repair. 76 were damaged, and it changed no run, offer or lane in the others.
It missed one, whose lock had a holder and no lane. That is mended, and is one of the samples.

A completion's `next` could halt in a like way, by trusting that its second search needs no more budget than the rehearsal. That search now always runs to its end.
So the planted bug `claim-unprepared` no longer halted anything. [A scenario now catches it](../decisions/three-checks-restored.md).

Replicas of 0.3.0 may act on the damage without halting, and outvote a mended one, which would then stop its node for good. So at level 1, a replica whose repair found damage counts that as a known fault, and copies the majority instead.
That still let [both kinds of replica answer](mended-replica-beside-damaged-ones.md).

## Cost

The first start after 0.3.0 reads every waiting task. With 3,000,000 locked tasks in runs and 300,000 in rows, a node served after 15 s in place of 3. A model reviewing the change measured 26 s for a million tasks that share locks in fours, since each takes random reads.
Up to eight groups are read at once. After a snapshot from 0.3.0 the repair [at first ran on an apply thread](lock-check-stalled-other-groups.md).

## Tests

`OverlappingOperationsTest` has the story. `LockRepairTest` opens four kinds of damaged rows, and `CompatibilityTest` the disk of a node on which 0.3.0 halted.
