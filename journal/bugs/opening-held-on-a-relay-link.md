# An opening that was held up between two nodes ended a newer session

Topic: Leases, sessions and time

Found by a model testing the clients, after [late copies](../decisions/late-copies.md) had been made to expire.

**How it showed.** A node without a replica lost packets for half a second. Its client gave an opening up and opened a session elsewhere, which was superseded when the link returned.

**Cause.** A request that is passed on carried its age at sending, so its time on the link did not count.

**Fix.** The replica answers a named worker's opening with a reading of its clock, and the opening is passed on again with that, if its client is still there. All the time since the reading
counts as its age. Other writes need no such care: a link that is silent for a second is reset, which bounds how late they are.
A second model showed that time behind a large request was still left out of the age. For an opening it now counts.

A process that stands still for less than 250 ms is not noticed, so an opening in its socket is like one that is held up in the network.

**Cost.** A round trip between nodes for each such opening. One that waits 3 s behind bulk is refused, and must be sent again.

**Test.** `RouterTest.anOpeningsTimeOnTheLinkCountsAsItsAge`, the one after it, and `ErrandTest.bulkAheadOfAnOpeningMakesItNoYounger`.
