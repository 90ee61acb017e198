# Clients never learned the new nodes of their own site

Topic: The cluster

Found by a model that tested the clients at a site that moves.

**How it showed.** A site was destroyed, promoted, given machines at new addresses and switched home. Its clients followed. When its uplink was then cut, the site served, but a Python client with two zones and both clients' readers of a prefix had no answer after 130 s.

**Cause.** Such a client keeps, beside the addresses that it was given, the nodes of whichever site gave it the map. After the promotion that was the host, for good. It did ask the new nodes when it was not served, but their map was no newer than its own, and so changed nothing.

**Fix.** A client remembers the site at which it began, and keeps some of that site's present nodes too.

Taking a map of the same version from any node that answers would also have ended the wait. But a fleet whose group was merely down would then have sent its retries to other sites, across its uplink.

**What is left.** Such a client goes on through the host for as long as that answers. One that began at the host, through `standby_nodes`, takes the host for its site, and needs the new addresses.

**Tests.** `KnownMapTest.theSiteAtWhichItBeganIsNotForgottenWhileAnotherAnswers`, and `test_it_learns_that_sites_new_nodes_while_another_site_answers` in `test_discovery.py`.
