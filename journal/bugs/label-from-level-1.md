# A file that was first imported at level 1 doubled its edited rows

Topic: Import

Found by a model testing the clients. It is fixed in part.

**Cause.** Only from level 2 does a queue [count a label's tasks](label-counts-its-tasks.md). An earlier task shows its label only through its id, which is a hash of the label and the whole row.

**Fix.** At either level, `import` lists the unfinished tasks of the file's queues, and hashes each under the label (`UncountedTasks`). If one is the label's and matches no row, a file with new rows is refused.

**Cost.** A labelled import reads its label's unfinished tasks, and about 4 MiB of others, besides the pages that are under way by then.

**Still open.** A finished task has lost its payload. This morning's row before its edit, and yesterday's row under another label, then leave the same state. The first must stop the import, and the second must not.
Refusing a file with both uncounted tasks and new rows would also stop an interrupted import or an added row, which are documented to work.
The search also misses a task that was updated, has a delay or `reply_to`, no longer waits for all of its `after`, is in a queue that the file does not name, or stands behind those 4 MiB.

**Tests.** `FirstLevelTest`, in which the finished row is expected to fail.
