# Power cuts stretched a retry window

Topic: Commands

**Known** from the design of [measuring downtime](../decisions/downtime.md). After six power cuts of all machines on links of 200 ms, a retry got its result over 2 s after its window.

**Cause.** After a reboot, downtime is what most wall clocks say. A follower's reading lacks the way of the sequencer's word to it, and its own way back. So each cut lost a round trip.

**Fix.** The candidate's own wall clock may add to the majority's reading, as its uptime already could, but no more than the flush's round trip or 500 ms (`GroupClock.carryOver`).

**Cost.** If the candidate's clock has jumped ahead, and its flush was slower than the links had been, a window ends earlier by the difference. A second of grace covers at least two such cuts in one window.
Each cut still loses 20 ms, and one way if the sequencer changes. No rule can be exact, since a message's time on one way cannot be told from a clock's jump.

**Tests.** `RetryWindowScenariosTest.afterManyPowerCutsOverSlowLinks` was expected to fail. `notEarlyAfterManyPowerCutsInEachOfWhichTheSequencersClockJumpsAhead` guards the other end.
