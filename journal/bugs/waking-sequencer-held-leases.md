# A sequencer that woke from a pause stopped its groups' leases for 30 s

Topic: Leases, sessions and time

**Found** by a model that checked a record of clients' requests. One node of five was paused for 6 s. Its groups failed over at once, but after it woke, leases of a second ended 27 s late. Release 0.3.0 has the same code.

**Cause.** A gap of over 5 s in the log shows a stall, after which leases get their grace. `Timekeeper` also took the time since its last entry for such a gap.
A sequencer that wakes runs its timers before it hears of its successor, which then ordered that timer message like any other.

**Fix.** Only a gap between two entries counts. The guess was not needed: the first timer message after a true stall ends only leases that were due before it, and its delivery shows the gap to the next.
Having replicas ignore a former sequencer's timer messages would have changed what an entry does, and so needed level 2.

The same model saw the opposite once: all disks of an idle group froze for 5.4 s, and a lease ended at the thaw. The sequencer had ordered one more beat, up to a second into the stall, so the gap was under 5 s.
An entry's delay, with the quiet beat before it, now counts too, but only as far as the gap after it bears that out.

**Cost.** A quiet group may give the grace after a stall of 4 s.

**Tests.** In `LeaseGraceScenariosTest`, `notAfterAFormerSequencerWakes` and `afterAllDisksOfAnIdleGroupStall` each fail without their fix.
