# After an upgrade on tiny full disks, the cluster does not serve

Topic: Full disks

Found by a model testing the operator's tools. It is open.

**How it showed.** 0.1.0 filled three disks of 300 MiB until it refused enqueues, which left 7 to 43 MiB free on each. After the upgrade no session opened in 90 s,
and in a second run a node was not ready in 120 s. It depends on where 0.1.0 stopped: a run with 17 to 54 MiB free opened sessions. One node on a full disk of 2 GiB upgraded and drained.

Three more clusters were filled with tasks of 6 KB and kept, so that each trial began from the same files. They had 12 to 46 MiB free on each disk, and logs of 85 to 116 MiB.
None served after the upgrade. Restarted as 0.1.0, two of them stopped serving within a minute. The third finished 2,500 of its 42,300 tasks in 15 s, and by then had
0, 2 and 8 MiB free and a node that was not ready. So 0.1.0 serves for a while on such disks, but was not seen to drain them.

**Cause.** 0.1.0 kept only a tenth of the disk free, and leaves two things that do not fit into that.

1. *A log that the store has not saved.* Its flushes failed while it went on logging. Groups replay each at its own pace, and a segment goes only once all have saved
   their entries in it. So the store grows before the log shrinks, and the disk fills. Writes stop at six memtables of 1.2 MiB and 32 MiB of pending writes.
   0.1.0 has three memtables of 9 MiB on such a disk, and keeps no reserve from sessions and claims.
2. *Table files that are too large to compact.* Each of the nine stores had two of 64 MiB, where this version writes files of 0.6 MiB. A compaction frees nothing until it ends,
   and these asked for up to 67 MiB. With all of the log saved and trimmed, a node that held all its groups had about 32 MiB free. RocksDB checks for room only after
   it has met a full disk (`SstFileManagerImpl::EnoughRoomForCompaction`), so such a compaction first fills the disk, and flushes fail with it.
   Claims wait for room for the rows that are not merged, and the space of a finished task comes back only through those compactions.

**What was tried.** Each change was run on real nodes, and none is kept.

| change | result |
|---|---|
| Hold the replay in memory: 64 memtables, and 128 MiB of pending writes | Two nodes became ready, but no session opened, as what is unflushed counts against the room. The logs stayed at over 80 MiB. |
| On a low disk, deliver nothing while the unflushed bytes exceed a quarter of the free space | One node trimmed its log in 50 s, and two still had over 40 MiB after 70 s. Six sessions of eight opened, and no task was finished. |
| The same, with no compactions | Two nodes trimmed their logs to 2 MiB, and the third filled up at 81 MiB. Six sessions opened, and no task was finished. |
| The same on another cluster, and after 35 s a restart without the changes | All nodes became ready, but two logs stayed at 48 and 84 MiB, and no session opened. |

Pacing helps with the first cause only. To be reliable it would have to replay all groups in the log's order, also those that have no view yet. The second needs a way to
rewrite a table file in less space than it takes. Neither is a small change.

0.4.0 was tried once, with 42,000 tasks and 8 to 13 MiB free. All nodes became ready, all sessions opened, and 4,720 tasks were finished. Claims then got `overloaded` for the minute that was watched, with 26 to 53 MiB free, as the second cause predicts.

**What works.** More space, also after the upgrade has stalled. Two of the clusters ran this version for 30 s on their full disks, were killed, and were started on disks grown
to 600 MiB. All of their 44,100 and 42,300 confirmed tasks were then claimed and completed, in under 90 s. The changelog says to make room before the upgrade.

**Test.** `FullDiskTest.anUpgradedNodeReplaysMoreThanItsDiskHasRoomFor` is expected to fail. It shows the stop of the first cause in one store, with a filler in place of the files of 0.1.0.
It runs no upgrade. More memory for writes would satisfy it without making a cluster serve. No test shows the second cause.
