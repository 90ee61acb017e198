# A repeated `recover` gave up a moved zone whose last copy was being made

Topic: Backups, founding and recovery

Found by a model testing the operator's tools. [The earlier fix](recover-missed-a-copy-that-was-set-aside.md) held only for small groups.

**How it showed.** A zone of 700,000 tasks had moved to a site that was then lost, and its parent was recovered to before the move. `recover` said that no node listed a copy. Run again with `--start-empty`, which the site's own group needed, it started the zone empty. The copy appeared 9 s later.

**Cause.** The child was postponed only until its parent served. The parent's nodes copy the store after that, and no page showed it. A running node that failed to list its copies also counted as having none.

**Fix.** `/v1/node/set-aside` lists the copies that are `under_way`, from when the parent's replica is ready until they are set aside. Such a child stays postponed, and so do its own children. The command that recovered the parent waits without a limit, and any other says to come back. A running node that fails to answer may have any copy.

**Cost.** `recover` takes as long as the copy. A node that can neither make nor list it must be mended or stopped. Nodes of 0.3.0 have no such page.

**Tests.** `ZoneMoveTest.aNodeNamesTheCopyOfAMovedZoneThatItHasYetToSetAside` and `RecoveryPlanTest.aChildIsNotStartedEmptyWhileANodeIsMakingItsCopy`.
