# A row that came alone into a mistyped queue was doubled

Topic: Import

Found by a model testing the clients.

**How it showed.** A labelled file had one row, with a mistyped queue. Once that was corrected, the import succeeded, and the row was in both queues.

**Cause.** `import` asked only the queues that its file names, and none of them had met the mistyped one in a file.

**Fix.** It asks the zone's other queues for the label too, and looks each row up under the id that it would have had there (`ChangedQueues`). A new row with such a task is refused, unless that task is cancelled.
Counting those queues' tasks instead would refuse every row that is added to a file of picks whose label a file of packs shares.

**Cost.** One read for each queue of the zone, and one for each row and other queue with the label. Over two million of the latter, or 50,000 queues, need `--add-changed-rows`. So does an equal row that two files give to different queues under one label.

**Not covered.** A row that changes its zone, or both its queue and its contents, looks like one of another file. A whole file that `--queue` sends to a further queue is still a new import, as documented. It needs level 2.

**Tests.** `ImportOutcomeTest.norOneThatCameInAFileOfItsOwn` and the two after it. As an expected failure, the first had stopped at its first import, for want of `--map`.

A model testing this found a needless refusal. One file goes to two `--queue`s under one label and gains a row, which the second import then refuses. That was left, since a doubled row is worse. It could pass over a queue with which the file already shares a row.
