# A fast clock could still hide expired events from a new reader

Topic: Feeds and searches

Left open by the model that [first mended this](feed-after-moves-and-sites.md). Readers are [no longer dated](../decisions/feed-cursors.md), which closed it.

**How it showed.** A reader of all zones began at a node with a fast clock, while a group was away. That group dropped events, and returned while the group whose clock the cursor names was away. Wall clocks made the reader seem younger than the drop, so it got no 410.

**Fix, in part.** If no group's clock dates the reader, and it seems to begin over a second in the future, such a group's drop gives 410.

**Tried and undone.** The late group's answer waited for the other group's clock, which is exact. But a model testing it found that a plain partition then withheld a serving group's events until they expired.
It also found a false 410: an answer was judged again at the end of a long wait, against the reader's grown age. It is now judged as of its arrival.

A later attempt answered 503 to a first page that no group had answered, so that no reader was dated by a wall clock alone. But such a page is promised to name the unavailable groups instead, and `ClusterFeedTest.aZoneThatMovesAgainAndAgainKeepsItsOrderWhateverIsSlowOrDown` failed. It also did nothing where different groups answer the two pages.
Giving 410 whenever the two pages share neither a node nor a group would close both cases. It was not built: with right clocks, a new reader that left a cut-off node would get 410 in any cluster that has dropped events.

**Not closed.** An error that is smaller than the time between the two pages goes unnoticed. Without a common clock, the node sees just what it would see of a reader that really began later, and which must get its events.

**Cost.** A 410 that may be needless, where clocks differ by over a second.

**Tests.** In `FeedExpiryTest`, `norIfTheGroupsThatAnsweredItsFirstPageAreCutOffInTurn`, `norIfNoGroupAnsweredAndItSeemsToBeginInTheFuture` and `aLateGroupThatDroppedNothingSinceItBeganGivesItsEventsThoughAnotherIsAway`. The smaller error is an expected failure.
`aFastClockAtItsFirstNodeHidesNoGap` dropped its events at the moment of the second page, which any clock shows. It now drops them 10 s earlier.
