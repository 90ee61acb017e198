# A file that was first imported at level 1 doubles its edited rows

Found by a model testing the clients. It is open, and no complete fix is possible.

**Cause.** Only from level 2 does a queue [count a label's tasks](label-counts-its-tasks.md).

**Why it stays.** An earlier task shows its label only through its id, which is a hash of the label and the whole row. A finished task has lost its payload, so the hash cannot be checked.
This morning's row before its edit, and yesterday's row under another label, then leave the same state. The first must stop the import, and the second must not.

| partial fix | why not |
|---|---|
| Refuse a file with both uncounted tasks and new rows | That is also what an interrupted import or an added row looks like, and both are documented to work. A changed column matches no task, and would pass. |
| List the queue, and hash each unfinished task under the label | Every first import under a label would read its whole queues, for good. It would miss finished and delayed tasks. |

**Test.** `FirstLevelTest.aRowThatIsEditedAcrossTheUpgradeIsNotAddedAgain` is expected to fail.
