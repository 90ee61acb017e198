# A removed node's key went on reading and writing

Topic: Tokens and certificates

Found by a model that tested certificates, tokens and bad input.

**How it showed.** 20 s after `cluster remove n2`, a mock with n2's key copied a group over a standby link, and enqueued over a relay link. Both had been open at the removal.

**Cause.** Only the hello was checked. The mesh and the directory each hung up on former nodes in their own way, and the directory only once it had saved the map. Nothing did for links that are dialled on demand.

**Fix.** `PeerLink` holds every link to the table of the hello at each new version of the map: before it reads, and at its check every 100 ms. A directory link lasts until that check, since it must first carry the map that tells the peer. What arrives while TLS says goodbye is dropped.

**Cost.** Requests that the removed node was relaying at that moment get `outcome_unknown`, and are retried elsewhere.

**Test.** `PeerRightsTest.aRemovalClosesALinkThatIsOpenAndBusy`, for each kind of link that carries frames. The finder's mock had to be taught level 4, or it was never a member. Nothing else in that script changed.
