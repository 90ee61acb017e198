# A fast clock could still hide expired events from a new reader

Left open by the model that [first mended this](feed-after-moves-and-sites.md).

**How it showed.** A reader of all zones began at a node with a fast clock, while a group was away. That group dropped events, and returned while the group whose clock the cursor names was away. Wall clocks made the reader seem younger than the drop, so it got no 410.

**Fix.** Such a group's answer now waits for that clock. Until then the page lists it as unavailable. That also replaces the second check at the end of a page.

If no group at all answered the first page, there is no clock but the node's. The reader then gets 410 if it seems to begin over a second in the future.
A smaller error cannot be found: the cursor is the same, to the byte, as that of a reader that really began later, and which must get no 410.

**Cost.** A group that missed a reader's first page is withheld from it while the other group is away.

**Tests.** In `FeedExpiryTest`, `norIfTheGroupsThatAnsweredItsFirstPageAreCutOffInTurn` and `norIfNoGroupAnsweredAndItSeemsToBeginInTheFuture`.
`aFastClockAtItsFirstNodeHidesNoGap` dropped its events at the moment of the second page, which any clock shows. It now drops them 10 s earlier.
