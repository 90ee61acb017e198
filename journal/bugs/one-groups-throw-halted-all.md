# One group's throw halted all of a node's groups

Topic: Halts and the task board

Found by a model reading the code, after two legal requests had each halted every node of a cluster.

## Cause

Nothing between the task board and the thread caught a throw, so the process halted. The entry was committed, so every restart replayed it.
No command worked without a running node, and the manual did not say what to do.

## Fix

`ApplyGuard` turns a dispatcher's first throw into a stop of its replica. The dispatcher answers its callers and never uses the store again. The replica falls silent, but does not depart, so its data stays.
The entry is never skipped, since another replica may have applied and confirmed it. Failures of memory, of the disk and of the level still halt the process.

- The first version guarded only entries. Its own test then halted the node, because a claim reads the same rows before it is ordered. So serving is guarded too.
- A stopped replica does not go on voting. It could save nothing, so its log would grow without end.
- Its unsaved entries would pin the log that all groups share, so they are carried forward beyond a group's usual share. Above 16 MiB and 1/64 of the heap they [still pinned it](stopped-replica-pinned-the-log.md).
- `status` and the metric name the class and place of the throw. Its message may name a task, so only the log has it.
- A stop could hide a bug from tests that watch for a halt. So it fails a simulation that does not expect it, and a fault run.

## Cost

A throw that a restart would have cured now waits for an operator's restart. The failure detector does not see one replica stop, so its followers wait out 1.5 s of silence.

## Tests

`ApplyFailureTest`, `StoppedReplicaScenariosTest` and `SharedLogTest`. On three real nodes, an enqueue that halts 0.3.0 stopped one group of four, and the others served, also after a restart.
