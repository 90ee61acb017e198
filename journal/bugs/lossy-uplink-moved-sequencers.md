# A lossy uplink moved its site's own sequencers

Topic: Commands

**Found** in a [rehearsal of the chain](../decisions/the-chain.md).

**Cause.** A node judged all its links together. Two late links to other sites, and a neighbour at home that showed its own to be quick, made it one with slow links for every group.

**Fix.** Links within the site and links to other sites are judged apart, and each verdict goes only to the peers that it is about (`FailureDetector`). Heartbeats keep their format.
Judging only the links at home would have been simpler, but a shared group would then keep a sequencer behind a thin uplink.

That much passed the simulator, and failed on nine real nodes: one shared group changed sequencer over 20 times. Two more rules came of it.

- Late links to one other site count as one. A healthy node with two neighbours at the lossy site had taken itself for slow, which made takeovers far from the fault.
- A node whose own uplink is slow holds no distant peer's pace against it. Two such nodes had deposed each other in turn.

`acceptance/chain.py` then had one takeover, at the lossy site, where it had had 59. These were single runs of three sites, with 30 s of loss and a cut of 15 s, and the machine was less busy in the second. Release 0.3.0 had four, none of them for slow links.
The lossy site's feed fell 20 to 32 s behind in all three, about as long as the faults lasted. The 128 s of the large run did not come back.

**Cost.** Only a third site can show that an uplink is slower than others. With two sites, a shared group's sequencer stays where it is.

**Tests.** `SitePaceScenariosTest.aLossyUplinkMovesNoSequencerOfItsSite` was expected to fail. `aSlowUplinkCostsASharedGroupsSequencerItsRole` guards the other half, and `OwnLinksTest` and `FailureDetectorTest` the two rules.
Both scenarios met a fault of the simulator: a mended link still empties its queue at the old speed, so the checkers judged while messages were held in it. A run now waits for that, within the same two minutes.
