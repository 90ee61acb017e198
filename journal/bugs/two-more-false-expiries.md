# Two more readers got 410 though they had missed nothing

Topic: Feeds and searches

Suspected by a model reading the code, and shown in tests.

| how it showed | cause | fix |
|---|---|---|
| A site's reader began at `now` without a parent that its zones had left. It then asked a node whose map had that split, but not its end | The node took the parent for an owner, which knew nothing of the reader's place | If the map has all the cursor's groups, and no restore is in question, the parent stays passed over |
| A zone stayed outside its site, and later passed to a site within that one | The outer site's group was asked as a former owner, and had dropped other zones' events | A group that knows that others kept the zone has no objection |

**Cost.** None. Neither needs level 2.

**Tests.** In `FeedExpiryTest`, `aNodeThatTakesAMoveForUnfinishedLetsItPassOverTheParent` and `aSiteThatNeverHadAZoneDoesNotJudgeItsReader`.
