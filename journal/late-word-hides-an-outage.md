# A dead sequencer's late messages hid an outage

Found by the simulator, in one of 10,000 fresh seeds. It is not fixed.

**How it shows.** In seed 202048 all three replicas are down for 9 s. The group then goes on as if a second had passed, and a lease that fell due meanwhile gets no grace.

**Cause.** Two replicas restart, and each gets a message of the dead sequencer that is 8 to 10 s old. A replica with no clock takes its time from its first word, so a majority seem to have run throughout.
On real links a message dies with either process, so this needs a word that is seconds late on a new connection.

**What could fix it.** In the same boot, a restarted replica knows from its anchor how far the epoch's time must have got, and could ignore a word that is behind that. This has not been tried.

**Test.** `SeedsTest.aLeaseGetsItsGraceThoughRestartedReplicasHearTheDeadSequencerLate` is expected to fail.
