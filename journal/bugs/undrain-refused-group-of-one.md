# An undrain soon after a drain had a healthy cluster answer `no_quorum`

Topic: Moves

Found by a model checking a record of clients' requests.

**How it showed.** With one replica, a node was undrained about 3 s after its last group had left. In 2 of 26 trials, requests that it had to pass on were refused for about 50 ms.

**Cause.** Nodes that no longer share a group hang up after 3 s. If one had done so and the other then needed it again, the hang-up counted as a failure, and the router passed over the only replica.

**Fix.** A neighbour that is needed again has 3 s to be heard from, like a new one. That also covers one that hangs up just afterwards.

**Cost.** If it really dies within those 3 s, a request that is passed on to it waits for the relay link's own timeout.

**Test.** `SuspicionsTest`. Its first test had demanded the failure at once, and now demands it once that time is over.
