# A group with slow disks served nothing

Topic: Slow nodes and links

Found by a model fixing [the cold start beside a slow disk](cold-start-beside-a-slow-disk.md).

## How it showed

Three nodes whose syncs took 2.5 s answered every request with `no_quorum`, for as long as that lasted.

## Cause

A group counted as serving only if something that it had ordered within the last 2 s was stable. On such disks that proof was too old when it came, and so was that of each view that resumed the group.
Besides, a write then takes longer than the 4 s after which it gets 504, and each retry was ordered again and took as long.

## Fix

- The sequencer times its waits for a majority that needs a stuck node. The first is an outage as before, since it cannot be told from frozen disks. After one has ended, a wait of up to twice that length
  needs only the majority's answers. Nothing changes while a majority has quick disks, and safety never rested on this proof.
- Such a wait of over 5 s is still recorded by a view, which gives leases their grace. A holder that waits so long for each answer could not extend in time.
- A model testing that found no grace, or too little, if the sequencer changed during such a wait or just after it. So a flush counts an outage from the first entry that no participant has seen become stable,
  and each replica counts the grace from when it delivered the view. `soDoesOneWhoseSequencerDiesInItOrSoonAfter` shows both.
- While entries take over 2 s to be delivered, the retry of any decided write is answered behind a barrier, as [a large one's](large-retry-without-end.md) is.

Eight robots on three real nodes, one run of 70 s each on a busy machine:

| slow disks | sync, s | writes answered | their median wait, s | a new session, s |
|---|---|---|---|---|
| All, before the fix | 2.5 | 0 | | None |
| All | 2.5 | 73 | 7.5 | 7.6 |
| Two | 3 | 83 | 8.3 | 16 |
| All | 5 | 48 | 9.0 | None |

## Cost

Disks that were slow and then freeze are waited for longer, up to the 10 s after which they count as frozen. Requests get 504 meanwhile, and not `no_quorum`.
While waits last over 5 s, each adds a view, and no lease ends.

## What remains

With syncs of about 4 s or more, no opening or `resolve` is answered. Each try of those gets a position above all that finished before it, which a barrier cannot give,
and to wait longer would outlast the clients' own timeouts. `aSessionOpensAlthoughEverySyncOutlastsARequest` is expected to fail.

## Tests

In `SlowDiskScenariosTest`: `aGroupServesAlthoughEverySyncTakesSeconds`, `aGroupGoesOnServingWhenMostOfItsDisksTurnSlow`, `aLongWaitForSlowDisksGivesLeasesTheirGraceAndShortOnesGiveNone`
and `aMajorityThatWasSlowAndThenFreezesStopsServing`. `RetriesTest.noRetryIsOrderedWhileEntriesTakeSeconds`.
