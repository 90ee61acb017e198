# A labelled import doubled its rows after a change of columns

Topic: Import

**Found by** a model that tried the manual's admitted limits on real processes.

**How it showed.** Three tasks became six, with exit code 0, when the file was imported again after `qty` became `quantity`, or an empty column was added.

**Cause.** A made-up id hashes the payload, which holds the headings.

**Fix.** Each batch carries hashes of its label and of its rows' sets of columns, and the queue remembers them for as long as it exists (`ImportLabels`).
Before it sends a row, `import` asks each queue, and is refused if the label was used there and any of its sets is new. Its message names another `--label`, `--columns` and `--ignore`.

| other option | why not |
|---|---|
| Hash only the cells | It changes every id across an upgrade, takes `from=A,to=B` for `from=B,to=A`, and misses a new column that has values |
| Look for the label's tasks in the queue | A finished task has no payload, and a queue can have millions of others |
| A task as the label's marker | It would show in counts and in the feed |

**Cost.** It needs level 2, and knows no label from before that. A labelled import takes one more round trip for each queue. Two files with different columns can no longer share a label in one queue.
JSON rows with over 16 sets of names, and names inside nested objects, are not compared.

**Tests.** `ImportOutcomeTest.aLabelIsRefusedWithOtherColumns`, `ImportLabelsTest`, and for level 1, `LevelRiseTest` and `FirstLevelTest`.

Other edits still doubled rows, so [a count of the label's tasks](label-counts-its-tasks.md) has replaced this fix.
