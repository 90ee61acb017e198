# A file that is edited between an interruption and its rerun

Topic: Import

Known from the manual. A row without an id gets one from a hash of the whole file, so after any edit every such row is new, and those that were in are added again.

**Ids from the row alone** would mend that, but tomorrow's file would then lose each row that today's also had, without a word. The cluster sees the same requests
in both cases, so no choice of ids tells an edit from another file. Only the knowledge that an import did not finish does.

So `import` leaves a mark while it sends, and refuses what may be an edit until that import is finished. The first mark was an empty file in `--scratch`, named
after the input's path. A model that reviewed it found these faults. Each has a test in `InterruptedImportTest`.

| what happened | cause | fix |
|---|---|---|
| A file that was given ids made 269,000 tasks of 200,000 rows | Marks were read only for a file with a row that had no id | They are always read |
| A run that was denied blocked the corrected file | The mark stayed after any failure | A run takes its own mark back if it started no batch, or all were denied |
| Standard input and renamed copies were added again | The mark knew only the path. That they had nothing else to be known by was wrong: they have their rows | The mark holds hashes of up to 65,536 rows, without their ids, priorities and delays |
| A reboot emptied `/tmp` | The mark was in `--scratch` | It is synced to the user's state directory, if that can be written |

Files that are imported side by side may well share rows, so a running import locks its mark, and the rows of a running one refuse nothing ([its path does](import-suspended.md)). Nor is the rerun of a marked
import ever refused, or two interrupted ones would wait for each other.

The cost: after an import that nobody finished, a later file at that path or with an equal row needs a `--label`, or the mark deleted. A file with rows that have
no id is read from the spool once more.

## What stays open

Both have an expected failure.

- **Another machine or user, or a container that keeps no files.** This has a fix, which is not built: a mark in the cluster. A producer can store nothing there but tasks, so it takes a new
  operation and a new kind of record.
- **A new path or a stream, with every marked row changed and another number of rows.** A new column or a renamed heading leaves the number as it was, so the mark holds that too, and
  `aCopyInWhichEveryRowHasChangedIsRefused` shows it. Its cost is that an unrelated file of just that size is refused. What is left shares only its queues with the interrupted run, as
  every later file does. To refuse it, one abandoned import would stop all others into its queues.
