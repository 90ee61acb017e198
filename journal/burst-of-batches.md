# A burst of batches held up every other client of the node

Found by a model testing the bounds on memory.

**How it showed.** 8,000 connections each sent an enqueue of 1,000 tiny tasks to one node. A claim in another zone waited 9 to 29 s on a busy machine,
and 6.3 and 6.8 s at a load average of 4 to 20 on 32 cores, against the 5 s in which every request must be answered.

**Cause.** A client loop reads all the sockets that are ready before it writes a reply, and decoded each request in full, although three in four were then refused.
The fair queue comes only after that.

**Fix.** `BulkyRequests`: once a pass has run for half a second and taken 64 requests of over 1 KiB, it refuses further ones undecoded, on both ports.
Up to 64 zones that have had none in that pass still get one each. Putting the requests off instead would have taken memory for each, and they would have been refused later all the same.

**Cost.** A node that is short of CPU can refuse part of a burst that it would have served late.

**Test.** `BurstsTest` and `BulkyRequestsTest`.
