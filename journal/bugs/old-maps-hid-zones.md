# A search trusted its node's map

Topic: Feeds and searches

Found by models testing moves and restores.

| how it showed | cause |
|---|---|
| A node that had been cut off missed a new site's dead task, and named no unavailable group | Groups told of their splits, but not of the sites to which they had given zones |
| In a partly restored cluster, a site's search and `resume` passed over a zone that had stayed in a shared group | The restored map learns of such zones only from the group that keeps them |
| A site was added between two pages, and the cursor got 400 | A cursor had to be in a group that could still have the prefix |
| A cut-off site's complete search was called incomplete | A group without any of its zones was skipped only if it had children |

## Fix

With each part of a search or a feed, a group says what it has given away (`GivenAway`). `MapCheck` compares that with the map, for both.
If the map does not account for it, the node asks the directory, and the page waits up to a second. It then goes on to the new site, or names the group.

A site that the map shows as planned needs the directory too, since the group cannot tell whether it has opened. Naming the groups outright would have made every search incomplete until the site's machines were installed.

A search's cursor has the number of its last group, so a node with an older map asks for a retry instead of ending early.

## Cost

While a site is being added, each page that covers its zones waits for the directory, and is incomplete if that is down.

## Tests

`SiteSweepTest`, and `SplitSweepTest.aSitesSearchSparesTheOtherHalfOfThatGroupToo`.
