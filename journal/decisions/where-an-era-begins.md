# Where an era begins

Topic: Backups, founding and recovery

## The problem

A recovery adopts the newest log that is left. Up to the last entry that any survivor knows to be stable, that log equals every history that a client was told of. Each later entry was either acknowledged, or replaced in an epoch that no survivor heard of. The disk looks the same in both cases.
Release 0.5.0 kept those entries, and so [applied aborted operations](../bugs/recovery-applied-aborted-operations.md).

## Options

| | loses | wrong answers | format |
|---|---|---|---|
| Keep the tail, as before | nothing that the survivor has | aborted operations, other results, hidden events | |
| Keep it, but expire its results and begin a new stretch of events | nothing | aborted operations still take effect | new |
| Drop it | the last write of every idle group after a power cut, which a test on real processes showed | none | |
| **Drop it, note stability when idle, and list and save it** | the last round trip under load, into files | none | |

The last is the only one without a wrong answer or a silent loss. Sessions and feeds needed no change: a tail's operation has no result, so it gets `session_expired`, and a reader past the cut gets a 410.

## Details

- **A majority of the roster's disks keeps the tail.** The first draft dropped it in every recovery. But three intact disks of five, after a power cut, also need `recover`. They hold all that was acknowledged, and any epoch that replaced their tail would show on one of them. Dropping would there have lost work that 0.5.0 kept. An old image among them can defeat this, as it can a full-roster flush, and guarantee 7 says so.
- **Unstable views go too,** with no copy. Their positions would otherwise count as kept, and `gap` would pass over the old side's operations at those positions.
- **The note is written after one whole tick of 10 ms without a newly stable entry.** The first draft waited 100 ms, to spare a group with over ten entries a second any note. On real processes, a node that was killed just after a confirmed enqueue then left that task out.
- **The list is made once, on the copy that is set aside,** by a second state machine that never writes back. Replaying on the live store would have spared the copy, but large results are spilled ahead of the checkpoint, under keys that the new era would use.
- **It goes to files on the node,** not to an `--export` of the command. So an operator cannot miss it by forgetting an option, or by a command that is killed, and a promotion gets it too. `status` names the files until they are deleted.

## Cost

- A group that falls idle writes one more record of about 100 bytes, which the shared log syncs. Its effect on latency was not measured.
- A recovery with a tail first copies the whole group on one node, and waits if that disk has no room. A tail of timer messages alone is copied too.
- On a secure cluster of three with 24 producers and four small groups, power failed and two disks were lost. Of 635 acknowledged tasks, 5 were left out, and all 5 were among the 14 that were saved. `recover` took 6.2 s. With a survivor that kept running, none of 715 was left out, 9 unacknowledged ones were saved, and it took 4.3 s. Each is one run on a busy machine.
- A disk that 0.5.0 wrote last has no note, so its last operation is left out and listed.

## Promises and checks that changed

Guarantee 2 no longer refers to an assumption on the recovered log, and that assumption is deleted. `recovery.md` says that the survivor's last operations can be left out. The planted bug `era-granted-twice` was ported to the new text of `EraRequests`.
