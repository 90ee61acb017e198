# Small pages of the feed never reached moved zones

Topic: Commands

Found by a model testing the fixes of the clients. Release 0.3.0 has the fault.

## How it showed

After three zones had moved, readers of all zones with `limit=2` and no wait got none of their later events in 300 pages. Each page was empty, with `more: true`.

## Cause

A page asks a new group only in a later round, once it has passed the split in the parent. It skipped that round if it had less room than groups to ask, and the next page did the same.

## Fix

A page that is still empty always has room for another round.
A new group still waited while others filled every page. So the cursor now records a passed split, and later pages ask that group in their first round.

With more groups than room, the nearest also won every page. Such a round now keeps its answers until it ends, and takes the oldest events first.

## Tests

`ClusterFeedTest.pagesThatAreSmallerThanTheNumberOfNewChildrenReachThemAll`, and the two after it.
