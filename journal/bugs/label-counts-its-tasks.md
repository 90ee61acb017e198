# Some edits still doubled a labelled import

Topic: Import

**Found by** a model that tested the [check of a label's columns](label-with-other-columns.md) on real processes.

**How it showed.** Twenty rows became 40 tasks, with exit code 0, after two headings had changed places or a nested field was renamed. So did rows with over 16 sets of names, and rows that had gained an `id`.

**Cause.** The check compared names, but a made-up id changes with anything in its row, even when a spreadsheet saves `7` as `7.0`.

**Fix.** Names are no longer compared. A queue counts the tasks that each label has added, and keeps a hash of the last file (`ImportLabels`). For any other file, `import` first looks up its rows (`LabelCheck`).
Every edit shows in the same way: some rows are new, and some of the label's tasks match no row. Such a file is refused, unless `--add-changed-rows` is given.
Each batch carries the count against which it was checked, so of two different files that race, one is stopped.

A second model then corrected the only row of a mistyped queue, which was therefore not asked. So each queue also keeps how many queues its file had. That model also found that reopened rows counted as new, which they no longer do.

| other option | why not |
|---|---|
| Refuse any other file under the label | Adding rows to a file and importing it again is documented, and has only one reading |
| Compare names at every depth, in order | Nested names are often data, and changed values would still pass |

**Cost.** A file that has both gained and lost rows, even in separate runs, now needs the option, since that is just what a changed row looks like. A file whose rows all go to other queues is still a new import, and level 1 has no check.
On one node of a busy machine, 500,000 rows took 13 s to import again unchanged, and 29 s with one more row. An import into 10,000 queues took 3.4 s, where the check of columns took 27. New JSON rows may have new fields again.

**Tests.** `ImportOutcomeTest`, in which three expected failures now pass, and `ImportLabelsTest`. The assertion that a new row with new fields is refused now requires it to be added.
