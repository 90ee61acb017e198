# Naming a history in a cursor

Topic: Feeds and searches

A cursor must tell the events that it has passed from others with the same numbers. It names them by cluster and era, which [two sites of one name shared](../bugs/a-cursor-skipped-a-site-that-was-added-again.md). The options were compared by reading, and only the chosen one was built.

| option | why, or why not |
|---|---|
| A random name for each group, such as its first epoch's nonce | It closes every case. But groups with the same marks share their part of a cursor, and 500 groups would take about three times the 4,538 characters |
| Found a new site in the directory's era | Every rule that takes an era above 0 for a recovery would have to be read again, and a site that owes an era begins in a quarantine |
| Stamp each cursor with the map's version | No level is needed, but a node would have to rewrite every cursor of a zone's feed, and 0.5.0 would drop the stamp |
| **Add the version that made the group, if a recovered directory made it** | Only such a directory gives a number out twice. Other clusters' cursors stay as they are |

The name changes only at level 4, since all replicas must mark their events alike. It takes effect within the entry that raises the level, because a new group's first writes can be in that entry.

## What is left

Two sites of one cluster still mark their events alike. After two whole restores, a number that was one site's group can be a child of the other's, and a reader that has passed exactly as many events as that child inherited gets no 410 (`FeedModelTest`).
A 410 for every reader that stands at a split after a restore would close it, but would void good cursors after each ordinary restore. A child that began a stretch of its own at the fork would close it without that. It was not built.
