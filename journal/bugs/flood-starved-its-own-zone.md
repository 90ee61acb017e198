# A flood of batches starved the other clients of its zone

Topic: Overload and memory

Suspected by a model reading the fix for [bursts](burst-of-batches.md), and then shown on a real node.

**How it showed.** One session sent batches on 6,000 connections without a pause. In 40 s, all 640 tries of 40 robots to complete with a result of 2 KB got 429,
while their leases of 6 s ran out in a queue that requeues. So did all 17 tries of another producer.

**Cause.** A long pass refused every further request of over 1 KiB from a zone that had had one. The flood's sockets were always ready and were read first, so the others were always late.

**Fix.** A long pass still takes 8 MiB of `complete` and `requeue`, and one request from each of 64 sessions that have had no turn. Turns are remembered until no session is left out.
The [notice](refused-holder-loses-its-lease.md) that a full disk sends would have needed the very decoding that is being saved. In the run above no completion is now refused, and the producer waits 2 s at most.

**Cost.** A long pass can decode that much more. If each of the 6,000 connections has a session of its own, holders still get through, but another producer waited up to 3 minutes for its turn.

**Still open.** A holder that is refused for load all the same sends no notice: beyond those 8 MiB, by a throttle, or because a share of memory is used up. Its lease runs on.
A notice from each of those places would be more work for a node that has no room for any, so that was not built.

**Test.** `BulkyRequestsTest` and `BurstsTest`. `aHolderGetsPastAFloodOfOtherHolders` is expected to fail.

## Since then

The holders' lane and its tests are gone. A holder's completion may now be refused in a flood, but its task is not requeued meanwhile; see [holders that wait](../decisions/holders-that-wait.md).

Only 64 waiting sessions got a turn in each pass, while the same few hundred took the rest. After a pass has left sessions out, the next now refuses those of that zone that have had their turn, unless they are holders.
In `BulkyRequestsTest` a round of 10,000 sessions takes 10 s, which is the time to decode one batch of each. This was not measured on a real node.
