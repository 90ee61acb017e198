# The feed of many zones had silent gaps

Topic: Feeds and searches

Found by models testing feeds, restores and clients' records, and then by `FeedModelTest`.

| how it showed | cause | fix |
|---|---|---|
| A group was not on a reader's first page, and its events expired. The reader got 2 of 53, and no 410 | The cursor said "oldest", which meant whatever was oldest when the group was next asked | A group says where its answer starts, so even a part that finds no room fixes the place. For a group that does not answer, the cursor has the time at which the reader began, and the group says how long ago it last dropped events |
| A restore undid a move or a site, and its reader went on with 200 | Places in groups that the map lacked were copied unread | The cursor names its cluster, and a restored one drops the places in groups that its backup lacked. A cursor of 0.3.0 names none: it gets 410 once all groups have said that the map lacks nothing |
| A restored parent was started empty, and its children's events never came | Its splits were counted from its lineage, which it had lost | They are counted from its share of the zones, also in searches |
| A zone's events expired unread, and it then passed to a new site. The 410 turned into 200 | The former owner was no longer asked | It judges the cursor first, by prefix (`ReaderPlaces.Doubt`) and by zone (`FormerOwnerCheck`) |
| A cut-off site got no event of a moved zone | A child without events looked as if the reader had not begun it, and so waited for its parent | It has a place of its own for that |
| A slow reader's 410 blamed a restore | A child's expiry was put off with the place of a lost group | Likewise |
| With all groups slow, a follower spun | A page that had asked nobody counted as finished | It waits |
| A late answer was handed to a token that had been revoked since | Only the node judged that request | The page waits until some group has taken the token |

All that is new between nodes is in answers, which 0.3.0 ignores. What is new in a cursor looks like places in groups that do not exist, which 0.3.0 passes on. So none of this needs level 2.

Answering 410 for every group that missed the first page and had ever dropped an event was rejected. On a cluster older than a day, one slow failover would end a new follower.

## Cost

A cursor is about 14 characters longer. If a group that missed the first page has ever dropped events, a restart of its replica can give a needless 410. The first read after a new site needs the former owners.
[Later fixes](feed-after-moves-and-sites.md) add to this.

A reader that is away while a restored cluster is backed up and restored again gets its 410, but the `next` may be past the point where the histories part.

## Tests

`FeedModelTest` compares ten readers with real event logs through splits, new sites, restores, empty recoveries, expiry, cuts and old maps. `ClusterFeedTest` has the last two rows.
