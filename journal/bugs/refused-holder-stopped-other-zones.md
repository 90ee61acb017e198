# A refused holder stopped other zones' requeues

Topic: Leases, sessions and time

Found by models testing the core. It is the rest of [the refused completion](refused-complete-held-requeues.md) and [the pipelined read](pipelined-read-held-requeues.md).

| how it showed | cause | fix |
|---|---|---|
| One client whose commands kept being refused for overload stopped the requeues of every zone in its group | Heartbeats and timer messages knew only groups | Both can name a zone by its hash. A refusal, or a command behind a waiting claim, holds back only that zone |
| On a low disk, a bridge's batch with two robots' tasks stopped them too | Only a single holder's leases were looked through | Those of all that it names are |
| With 200 KB pipelined behind a waiting claim, another zone's task had not been requeued after 45 s | The node reads only 64 KiB ahead, and the rest might be any holder's | That much input ends the wait. The claim is submitted again without one, so it is decided like any other. The requeue came after 0.6 s |

At first a refusal of that second copy was passed on, though the first could still take a task. A model testing the fix found that. It is now `outcome_unknown` (`suchAClaimIsNeverToldThatItWasNotApplied`).

**What stays.** A refusal for overload still stops its own zone, and `RequeuesTest` has the expected failure. Two narrower designs were worked out, and dropped:

- Naming the refused claims is not enough. A Worker has only so many calls under way, so its other tasks would be lost unasked.
- Naming the worker is not enough either. Any session may finish any task, so it takes a look-up of each named task, which is the work that an overloaded node has just refused. Large requests are refused undecoded.

Over 64 such zones in a group or at a node stop their whole groups, and so can 1,000 queues with lapsed leases in them. Input that a node drops unread stops all groups for 10 s, as before. Beside 150 clients that flooded a node with completions of 3 MB, another zone's requeue still came 37 s late.

**A lease that grows.** A holder that a low disk refuses still sees its lease lengthened to 10 s. Without that notice its whole zone would have to wait again. A hidden second deadline would need a second index of leases, only to show a shorter time than the one that holds.

**Cost.** While a zone is held back and has a lapsed lease, its group logs four timer messages a second. Every timer message is a byte longer. Naming zones needs level 2.

**A lead that was tried.** A lease notice could be ordered behind a split, and then lengthened the lease of the parent's left-over copy. Its sender was already sent on to the new group, so no answer was wrong. The parent now passes such a notice over.

**Tests.** `RequeuesTest.aRefusedHolderKeepsItsTaskAndFromLevel2OnStopsNoOtherZonesRequeues`, three in `HolderWaitsTest`, `DiskGateTest.aRefusedBatchOfTwoHoldersOnlyDelaysOtherRequeues` and `WaitingHoldersTest.aWaitEndsOnceMoreIsBehindItThanTheNodeReadsAhead`.
