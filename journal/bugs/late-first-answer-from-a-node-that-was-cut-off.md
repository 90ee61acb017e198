# A node that had been cut off gave a robot a task that another held

Topic: The Java client

Found by a model checking a record of clients' requests against the promises.

**How it showed.** A sequencer was cut off from its peers for 3 s, just as it ordered a waiting claim. The others committed the claim, a supervisor released the task, and a second robot took it. Then the first robot's Java client returned the task.

Another model, testing the clients, got a claim that was 16 s old from a node that had passed it on over a slow link.

**Cause.** The node answered pings throughout, and the client took that as proof that the answer was fresh. It shows only when the last node wrote the answer.

**Fix.** The client counts an answer's age from when it asked, as the Python client and the HTTP recipe do. A check by the node that got the grant was weighed, but would not cover an answer that is held up between two nodes.

**Cost.** A claim that waited over 2 s for its task takes one more round trip, and one more entry in the log.

**Tests.** `LateAnswerTest.aLateExtensionIsCheckedThoughItsNodeHasTalkedAllAlong` and `soIsTheTaskOfAClaimThatHasWaitedThere`.
