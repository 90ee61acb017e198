# Small pages of the feed never reached moved zones

Found by a model testing the fixes of the clients. Release 0.3.0 has the fault.

## How it showed

After three zones had moved, readers of all zones with `limit=2` and no wait got none of their later events in 300 pages. Each page was empty, with `more: true`.

## Cause

A page asks a new group only in a later round, once it has passed the split in the parent. It skipped that round if it had less room than groups to ask, and the next page did the same.

## Fix

A page that is still empty always has room for another round.
Still open: while other groups fill every page, a new group waits until the reader has caught up with them. Mending that takes a cursor that records the passed split, also for a reader that began at the oldest events.

## Tests

`ClusterFeedTest.pagesThatAreSmallerThanTheNumberOfNewChildrenReachThemAll`. `aGroupThatFillsEveryPageDoesNotCrowdOutANewChild` is expected to fail.
