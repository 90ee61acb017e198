# An import on a network of 100 Mbit/s made groups fail over

Topic: Slow nodes and links

Found by a model testing [the fix for a sequencer behind a bad link](sequencer-behind-a-bad-link.md), which had caused it.

**How it showed.** An import of 200 MB into eight groups caused 5 to 8 failovers. The build 6ff92d9 had none.

**Cause.** Long round trips were taken for a bad link, though the sequencer's own backlog made them long.

**Fix.** A link on which 256 KiB a second arrive from the sequencer does not count as slow. The receiver measures that and tells the sender.
Only that direction counts, or what a node receives for other groups would hide its slow uplink.

**Cost.** A sequencer whose uplink is slower than the others', but above that, keeps its role, as it did in 6ff92d9.

**Test.** `SlowLinkScenariosTest.aSequencerWhoseLinksAreBehindOnlyBecauseTheyCarryMuchKeepsItsRole`, and `ThroughputTest`.
