# A reader that was away over two restores was told a wrong place

Topic: Feeds and searches

Found by the model that wrote `FeedModelTest`.

**How it showed.** The reader got its 410, but `next` was past events that it had never had.

**Cause.** A cursor named only the last stretch of each group's history, which is what one cluster and era has made. If that stretch was undone, the group took all its own older stretches for the reader's past. After two restores, those can be from another branch, or from another group with the same number.

**Fix.** A cursor also names the ends of up to eight earlier stretches, and the group goes back to the newest that it has. They repeat their group's number in the cursor. Release 0.3.0 keeps only the last place of each group, so this needs no level.

| considered | why not |
|---|---|
| Go back to the origin | It repeats events after every plain restore |
| A hash of the first stretch in spare bits | It tells two groups apart, but not two branches of one |

**Cost.** Each restore or recovery makes a cursor longer, by about two places for each group. Earlier stretches are left out as far as they would take a cursor past 6,000 characters, since it must fit into a URL. So a feed of some hundred groups could [still be told a wrong place](many-groups-over-two-restores.md).

**Tests.** `FeedModelTest`, which no longer excuses such a reader, and `StretchesTest`.
