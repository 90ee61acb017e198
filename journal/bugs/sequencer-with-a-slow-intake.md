# A sequencer that could receive little kept its role

Topic: Slow nodes and links

Found by a model reviewing [the rule for bad links](sequencer-behind-a-bad-link.md) and [its exception for busy ones](busy-link-taken-for-bad.md).

**How it showed.** Five nodes took enqueues of 4 KB through the followers. Then the sequencer could receive only 1 Mbit/s. It stayed for all 35 s,
and the group gave a tenth to a third of its answers, with steady 504s. The build 6ff92d9 replaced it within 10 s.

**Causes**, from a trace of each link's state on real nodes:

1. What the sequencer *sent* excused its round trips, though they waited on the way back.
2. TCP shared the narrow link unevenly. One follower's round trips took 5 s, and the others' mostly under 300 ms, so a majority was never slow.

**Fix.**

1. Each end sends its clock's reading ten times a second, and the other so sees whether that direction is late (`Transit`). The sequencer's load excuses only the direction in which it travels.
2. One slow link counts against the sequencer if every majority needs a link that was late in the last second (`Starvation`). A follower's own bad link makes no other late.

A model testing this found two regressions, both mended. With one slow follower, pauses of 150 ms at the others deposed healthy sequencers; so a link counts as late only after 200 ms.
And with a bare majority, deposing a slow sequencer stopped the group, since its heir needed it too; so a slow intake counts only if the others are a majority.
`aSlowFollowerAndHiccupsOfTheOthersChangeNoSequencer` and `aSequencerWithASlowIntakeStaysIfTheMajorityNeedsIt` show them.

The followers may then have seen nothing wrong, so the node itself declines to take the role back for five minutes.
On real nodes it was replaced within 10 s in 8 runs of 8.

**Cost.** Twelve bytes ten times a second on each data link. Each declined hand-back pauses the group for 200 ms, at most once in 10 s.
The rule also [deposed healthy sequencers on long links](long-links-taken-for-slow.md).
On a local network, a follower that gets no large packets and pauses of 150 ms at both others still moved the sequencer once in one run, with no failed request. A later run of 40 s did not repeat that, and nothing was changed for it.

**Tests.** `SlowLinkScenariosTest.whatASequencerSendsDoesNotExcuseItsSlowIntake` and `aSequencerWhoseSlowIntakeStarvesOneFollowerIsReplacedAndNotPreferredAgain`,
`TransitTest`, and `MeshTest.aLinkBringsLateIfThePeersStampsFallBehind`.

## Left open: a slower link that carries much

With an uplink of 12 Mbit/s and more load than that, the sequencer can stay, and over half of the requests then fail, as in 6ff92d9.
Every measurement is then the same as on a network of 12 Mbit/s for all, since the followers send too little to show what they could.

| option | verdict |
|---|---|
| A higher limit for "much" | It only moves the fault to faster links, and makes even networks below it fail over under load |
| Try another sequencer after a longer wait | Every long import on a full link would change views |
| Measure the followers' links with test data | It would work, but adds load just when the network is full. Not tried |

`SlowLinkScenariosTest.aSequencerWhoseUplinkCarriesMuchButLessThanTheOthersCouldIsReplaced` was expected to fail, until [test data was tried](../decisions/comparing-links.md).
