# Another process's `resolve` broke a session's order

Topic: The Java client

Found by a model testing the clients.

## How it showed

A Java session started an enqueue, which a full disk held up, then a configure, and then a cancel of that task. Another process resolved the configure's ID.
The cancel got `task_not_found`, the enqueue was applied afterwards, and the task stayed ready.

## Cause

A copy names only its predecessor, and an aborted one counted as decided. The client holds back its own resolves, but cannot know of others'.

## Fix

With `Write.after_applied`, an aborted predecessor does not satisfy `after`. An applied one has passed the same check, so all before it are decided.
The client names the one before once it has heard of the abort.

Sending only the head of a line after a refusal would need no new field, but leaves the hole open when the first operation is lost instead of refused.
Changing what `after` means would hang clients that go on naming an aborted operation, as the manual allowed.

## Cost

Version 5 of the log's operations has a flag more. A replica looks the predecessor's decision up for each pipelined write, and a write behind one that was given up
may be sent twice. Nodes refuse unknown fields, so the map says whether they know this one; on an earlier release the client keeps the old rule.

## Test

`RetriesTest.anAbortedOperationLetsNoSuccessorPassThatNeedsItApplied`, and `SessionOrderTest.anOperationThatAnotherProcessResolvedLetsNoSuccessorPass`.
