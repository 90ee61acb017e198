# A label names one file

Topic: Tools

`import` used to let a labelled file gain or lose rows, and tried to tell that from an edit. Now any other file under a label is refused. One check replaces three, and neither the made-up ids nor the state machine changed.

## The problem

A made-up id changes with its row, so an edited row looks new. [Counting the label's tasks](../bugs/label-counts-its-tasks.md) caught most edits, and two more searches were added for those that it missed.
A lone row that changed its zone, or both its queue and its contents, was still doubled. And a file that went to two `--queue`s was refused in the second once it gained a row.

## Options

| option | verdict |
|---|---|
| Ids from the label and the row's number, so that an edit is a conflict | It needs no record of labels. But a sorted file conflicts everywhere, and an import that 0.4.0 began would be doubled |
| A record of labels for each zone, or for the cluster | It waits for level 3, and needs forgetting and splitting. One for the cluster stops imports at a site that is cut off |
| Compare the hash that each queue keeps already | Chosen. It works alike at levels 2 and 3 |

An edit can move a row only as far as the file decides where rows go. So `import` asks its own queues, then the zone's others if rows name queues, or all zones' if they name zones. A rerun stops at the first step.
Different files may still share a label if `--zone` or `--queue` keeps them apart, as the manual of 0.4.0 promised.

The hash is a sum over the rows without ids, as they were parsed and before the options fill in a zone or queue. So order, encoding and delimiter do not count, and one file can go to two queues.
That of 0.4.0 included those options, and is accepted too.

## Cost

- A file that grows needs ids. `--add-changed-rows` is gone.
- A new label costs one read for each queue that is searched. A group that is not serving is passed over with a note.
- Two different files that race under one label are told apart only if they share a queue.
- `ImportLabels` and the fields `own_ids`, `queues` and `queues_hash` must stay for as long as level 2 does. After that, a hash for each label is enough.

## Checks

Release 0.4.0 was killed 15,000 rows into a file of 400,000. After the upgrade the same command added just the rest, and a copy with one changed cell was refused at both levels.

Two small files were saved in 80 other ways, and no variant added a task. A byte-order mark, other line endings and other delimiters count as the same file.
Whatever changes a payload makes it another, such as a heading in capitals, `4E+00` for `4`, or decomposed accents. The ids would differ, so refusing is the only safe answer.

`import` no longer leaves completed tasks out of `after`. The zone needs them to [remember those steps](earlier-steps.md), and to [know a repeat](repeated-ids.md).
