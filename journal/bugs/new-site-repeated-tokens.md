# A new site gave an idle zone's tokens out again

Topic: Moves

Found by a model that checked clients' records against the promises.

A zone that had been idle for a day passed to its new site, whose groups counted from 0. Its positions went back, and with a task id that was used again, one robot's old token completed another's task.

Each former owner now reports its highest position or token with its cession, and the map keeps the highest (`Site.lastNumber`). The first entry of each of the site's groups has the next position, and tokens go on from there.
Adding an offset to the replies was rejected, since backups, splits and events would each have had to know it. Dating the numbers, as a recovery does, would have relied on clocks.

The map has a new field, so a site must be added at level 2 for this.

Test: `SiteScenariosTest.theSitesPositionsAndTokensBeginAboveThoseOfTheFormerOwner`. `TotalOrderChecker` now lets a group's first entry have any position, if all replicas give it the same.
