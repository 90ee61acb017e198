# An adoption undid a second owner's events, and their reader was not told

Topic: Feeds and searches

Found by a model that tested recoveries. A recovered group served a forgotten site's zone, and `cluster adopt` took it back. A reader of the zone got no 410. By reading, nor did a reader of a prefix, and new ones were still given the undone events.

**Cause.** A cursor from an outer site was taken for one whose idle zone had passed to a new site, which loses nothing.

**Fix.** An adoption has the site begin an era above its second owners', and the map keeps that number. A reader that meets the site with a place in a recovered era below it gets one 410. The second owner leaves the zone's events out of its pages.
A cursor now also forgets a group that turns out not to exist even if it has read nothing there, so that it meets that group as a new one. None of this changes a format.

**Cost.** A needless 410, for a reader that last read before a site was added, if an outer group had been recovered and the site has since been promoted or replaced.

**Tests.** `ForgottenFeedScenariosTest.anAdoptionTellsTheReaderOfTheEventsThatItUndoes` showed the bug before, and now reads through the node's check of former owners. `FeedExpiryTest.anAdoptionUndoesTheSecondOwnersEventsAndTellsTheirReaderOnce` has the reader of a prefix.
