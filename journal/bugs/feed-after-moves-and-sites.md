# More gaps and false expiries in the feed of many zones

Topic: Commands

The first seven were found by a model testing the core, and the last two by the model that wrote `FeedModelTest`. None of the fixes needs level 2.

| how it showed | cause | fix | test |
|---|---|---|---|
| Replicas differed in `keep_events` as a site took an idle zone. Its reader missed 180 events, with 200 | The zone went once the sequencer had dropped its events. Another replica still had them, and so saw no gap | Each replica drops those events as its group gives zones to a site | `IdleZoneTest` |
| A second site gave a current reader 410 | A group that its zones had left long ago judged its old place | The cursor has a bit for each group that the reader has finished | `FeedExpiryTest` |
| After a move, a waiting page said `more: false` without the child's events | A group that was behind was asked with a wait, and so counted as level | It is asked without one | `ClusterFeedTest` |
| A fast clock at a reader's first node hid a gap | Two nodes' wall clocks gave the reader's age | A group's clock counts too (`ReaderAge`) | `FeedExpiryTest` |
| A node that had missed a site gave its reader 410 | It took the shared groups for new ones, and read them from their origins | If the cursor is ahead of the map, and such a group says that it has given zones away, the page names it as unavailable | `FeedExpiryTest` |
| A site's map arrived during a page, and a 410 turned into 200 | Only the beginning of a page noticed a new site | A page that gains its groups has the former owners asked too | `FeedExpiryTest` |
| The same, if the zone had moved while the reader was away | Only groups in the cursor counted as former owners | So do their children | `FeedExpiryTest` |
| A node with an old map gave 410 for a group that the reader had passed over at `now` | Likewise | Likewise | `FeedModelTest`, which had excused it |
| A parent was split and started empty. A reader that had passed none of its events never heard of the child's tasks | Only passed events could be lost | Such a parent has an origin of its own, and gives 410 for any other | both |

For the first row, reading the former owner to its end was rejected. The site's events would have had to wait for that, to keep a zone's order, even while the site is cut off.

## What stays

A cursor of 0.3.0 that has yet to begin in a group does not say when its reader began. If that group has dropped events, nobody can tell whether the reader was owed them, so it gets 410.

Two more were mended later: [a fast clock](fast-clock-hid-expired-events.md), and [a reader that was away over two restores](reader-away-over-two-restores.md).
