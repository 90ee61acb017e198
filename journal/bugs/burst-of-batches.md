# A burst of batches held up every other client of the node

Topic: Overload and memory

Found by a model testing the bounds on memory.

**How it showed.** 8,000 connections each sent an enqueue of 1,000 tiny tasks to one node. A claim in another zone waited 9 to 29 s on a busy machine,
and 6.3 and 6.8 s at a load average of 4 to 21 on 32 cores, against the 5 s in which every request must be answered.

**Cause.** A client loop reads all the sockets that are ready before it writes a reply, and decoded each request in full, although three in four were then refused.
The fair queue comes only after that.

**Fix.** `BulkyRequests`: once a pass has run for half a second and taken 64 requests of over 1 KiB, it refuses further ones undecoded, on both ports.
Up to 64 zones that have had none in that pass still get one each, and [so do sessions and holders](flood-starved-its-own-zone.md). Putting the requests off instead would have taken memory for each, and they would have been refused later all the same.

On an idle machine, with three nodes that each saw three cores, the claim's worst wait fell from 9.1, 5.9 and 4.5 s to 1.7, 1.5 and 1.8 s.
At a load average of 150 to 180 it was still 5 and 20 s.

**Cost.** More of such a burst is refused: about 550 of the 8,000 were served, against 2,400. The `overload` scenario's capacity stayed within its noise: 255,000 to 303,000 operations a second, against 237,000 to 285,000.

**Test.** `BurstsTest` and `BulkyRequestsTest`.
