# A purge reset a queue's settings only in the cache

Topic: Halts and the task board

A model that tested the state machine found it on real nodes. A zone had a paused queue, out of which `update` had moved a task. The zone was moved, one node was restarted during the purge, and another zone was moved. That node stopped with "the results of n3 differ", and did so again at each start.

`Purge` set the queue's settings back to the default, and left the saving to `Forgetting`, which saves only a queue that is idle. From level 3, one whose task lives on elsewhere is not. So the change lasted only while the row was cached. A replica that had lost it forgot the queue later, and its next purge took one more step.

The purge now saves the row. That needs no level: it is what a replica of 0.5.0 does while the row stays in its cache. A disk that has already lost the change is not mended.

The kind of mistake is a row that is changed in place and never put. `CleanRowAudit` looks for that: each cached row that counts as written must equal the store's. `MixedRun` runs it before write-backs, and can now end by splitting its zone off. Without the fix, seed 8 of `EveryVerbTest.andWhileTheZoneIsSplitOffAndPurged` names the queue's row.

The audit's first two alarms were false. A row can be *packed*, and then is neither dirty nor in the store. And a hash segment is deleted by its range, while its pages stay in the cache and are never asked for again. It allows for both, and found no other unsaved change.
