# A node that is short of CPU is taken for silent

Topic: Slow nodes and links

`PauseScenariosTest.aSequencerThatIsStarvedForAMomentKeepsItsRole` asks that a sequencer keeps its role through 400 ms without a processor. A model looked for a fix, and none is possible beside the failover's target.

Take two runs in which the sequencer stops running at the same moment. In one it waits 400 ms for a core, and in the other it is frozen for good. In both, its kernel still acknowledges packets.
Until it runs again, the others receive the very same things, so they act alike. In the second run they must serve within 250 ms. So they replace it in the first too.

| option | why not |
|---|---|
| Wait 400 ms | Every silent failure would cost that, and a longer shortage would still be taken for one |
| Heartbeats from a thread or process of higher priority | They would vouch for a sequencer that orders nothing. Its clients would wait out the shortage, which is longer than a failover |

A wrong suspicion costs one flush and loses nothing. The node stays a member, and the limit [rises where nodes stutter](../decisions/early-takeover.md).
