# A dead sequencer's late messages hid an outage

Topic: Leases, sessions and time

Found by the simulator, in one of 10,000 fresh seeds.

**How it showed.** In seed 202048 all three replicas are down for 9 s. The group then went on as if a second had passed, and a lease that fell due meanwhile got no grace.

**Cause.** Two replicas restart, and each gets a message of the dead sequencer that is 8 to 10 s old. A replica takes its time from an epoch's first word, so a majority seemed to have run throughout.
On real links a message dies with either process, so this needs a word that is seconds late on a new connection. It was never seen on real processes.

**Fix.** A replica knows from its own clock, or from its anchor after a restart, what time that first word should tell. As long as the words that it has heard are behind that, it takes
the difference off the last service that it reports to a flush, so the outage is seen at its full length.

Ignoring such words was the other way. But a replica whose clock had drifted or jumped would then never follow the epoch, and taking the time from the anchor could end a lease early.

**Cost.** If most replicas rebooted with wall clocks that jumped ahead, the next failover can give leases a grace that they did not need. No format changed.

**Test.** `LeaseGraceScenariosTest.afterAnOutageThatTheOldSequencersLateMessagesHideFromAMajority`, and the seed in `SeedsTest`.

## Messages that outlived two reboots

Seed 5026558 has two power cuts in a row, and the old sequencer's messages arrive after each, up to 9 s late. Most likely the first such word also moves a replica's anchor, so that it cannot tell
how late the second is. The outage of 9 s is then recorded as 3.5 s, and a lease gets no grace. In seeds 6025630, 6053984 and 6086549 too, a dead sequencer's messages reach nodes that started after its death, and a lease gets no grace.

It needs messages that outlive both their sender and their receiver, which TCP does not allow, so the protocol was not changed. Refusing to move an anchor back would also keep a wall clock's jump from being mended.
The simulator's messages now [end with their connections](../decisions/simulated-host.md#connections). `LeaseGraceScenariosTest.afterTwoRebootsWithMessagesStillOnTheirWay` tells the story, and fails again if its packets are
released with `release`, which ignores connections. It was the seed at first, but that passed as soon as one simulated delay went from 40 to 41 µs.
