# A follower never caught up while a job ran

Topic: Slow nodes and links

A model reviewing the handover of lagging sequencers saw a node unready for 20 s, with no fault. Sixteen groups were each updating and recalling a wave of 25,000 tasks, on a crowded machine.

**Cause.** [During a job](../decisions/turns-during-jobs.md), a replica applied one entry in each turn, and the sequencer adds one in each of its own. With the apply threads always busy, both get about as many turns. So whatever lag a follower had gathered stayed until the job ended, and at 3 s it is unready.

**Fix.** A replica whose backlog spans 250 ms applies up to four entries in a turn. The cost is that other groups on its thread wait for such a turn.

Three nodes were asked for `/ready` every 2 s. The machine's load was 20 to 150, so the runs differ widely.

| | polls that found a node unready | with one node stopped for 6 ms in every 20 |
|---|---|---|
| Before | 26 of 38; 1 of 22; 3 of 21; 14 of 28 | 48 of 52; 23 of 30 |
| After | 0 of 27; 4 of 22; 1 of 21; 2 of 29; 9 of 28 | 26 of 30; 24 of 30; 24 of 29; 23 of 32 |
| And one rest for all of a node's jobs, while any node is a second behind | 0 of 24 | 29 of 40; 31 of 46 |

**Still open.** Each job rests half of the time, but several together do not, so a node that is slower than the others still falls behind. It then passes those groups' requests on.
The last row tried to mend that. The waves took about 40% longer and the slow node was unready all the same, so it was dropped.

**Tests.** `SlowApplyScenariosTest.aFollowerWithAsManyTurnsAsItsSequencerCatchesUpDuringAJob`, and the expected failure `aJobWaitsForAFollowerThatIsMuchSlower`.
