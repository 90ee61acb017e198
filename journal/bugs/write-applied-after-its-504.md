# A write took effect just after its 504

Topic: Leases, sessions and time

Found by a model testing the clients, after [late copies](../decisions/late-copies.md) had been made to expire.

**How it showed.** A follower was cut off for 2.4 s, and answered a pause with 504. The client resumed the queue at another node, and the queue ended paused.

**Cause.** A replica that is out of its view gave up all its calls after 2 s, but their copies lived for 4.

**Fix.** It keeps a call until its copy has expired.

A large request's copy must outlive the 5 s in which every request is answered, or none would cross a slow link. And a node that passed a request on, and lost the link,
says 504 at once so that its client can go elsewhere. A 504 has always meant that the write may yet be applied, and the manual says to `resolve` it.

**Cost.** A plain HTTP client whose write was under way when its node was cut off hears so after 4 s instead of 2. The libraries and the recipe do not wait for that.

**Test.** `LateCopiesTest.aReplicaThatIsCutOffGivesUpAWriteOnlyOnceItHasExpired`.
