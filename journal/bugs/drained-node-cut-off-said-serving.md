# A drained node that was cut off stayed behind its load balancer

Topic: Moves

Found by a model testing the operator's commands.

**How it showed.** It answered 200 to `/serving`, and `no_quorum` to every request.

**Cause.** A node served if all its replicas were ready, which is true of none at all.

**Fix.** A node without a seat reads from some group once a second, as a client's request would (`RelayCheck`). After five without an answer, `/serving` gives 503.
Each check without an answer reads from four times as many groups, up to 64. At one a second, a run of 39 dead groups kept a node out of the balancer
for over 26 s while it reached the others (found by a model reading the fix).
Its link to the directory would have been a weaker sign: that also lives on the smaller side of a split.

**Cost.** One small read a second, and a link to carry it, for each node that has no seat. Up to 64 a second while none is answered.

**Test.** `NodeTest.aNodeWithoutASeatServesOnlyWhileItReachesAGroup` and `RelayCheckTest`.
