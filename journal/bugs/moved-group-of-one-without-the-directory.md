# A group of one that had just moved was out of reach while the directory was down

Topic: Moves

Found by a model reading the code, and then shown on real nodes.

**How it showed.** The directory's node was paused just after it had recorded a move's recruit. The move ended, and the newcomer served, but every other
node answered `no_quorum`.

**Cause.** Requests went only to the replicas that the map seats, and the map could not change.

**Fix.** A request that a moving group of one turns away is offered to the newcomer before it waits for the next map.

**Cost.** Such requests go to the leaver first until the directory is back.

**Test.** `RouterTest.aGroupOfOneIsFoundAtItsNewNodeThoughNoMapSaysThatItHasArrived`.
