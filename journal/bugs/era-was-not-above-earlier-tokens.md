# A new era was not above all earlier tokens

Topic: Backups, founding and recovery

Found by two models that tested the core and the operator's tools on real nodes.

## How it showed

A promotion and its undoing put a site's era an hour ahead of the clock. Then:

- A zone that had since got a group of its own was recovered into a *lower* era. Its old sessions went on, its tokens fell, its standby never followed, and a returning disk outranked the recovered history.
- After 560,000 enqueues, a recovery gave a lost claim's token to a second robot.

## Cause

An era was the date, or one above the group's last. The map has no era for a split's child, which goes on in its parent's. And one era more is only a million numbers, or half of that for tokens. The date normally adds a million for each second that the last era has run, but not while that era is ahead of it.

## Fix

`EraGrant.leastAfterLoss` goes by the group's ancestors too. It adds 3,600 eras if the last one is ahead of the clock, or was forced by a reseating within the last hour. Adding them always would put every second recovery in an hour ahead of the clock.

## Still open

- An era that is ahead of the clock makes a restore into a new cluster give lower tokens, until the clock has caught up. The margin exists to keep tokens above an old side that still runs, and a restore cannot learn of it from an earlier backup. Beginning a restored cluster far ahead would take the dates out of all its later eras.
- By reading, a third era that follows within minutes of the clock's catching up with the second gets only the date's margin.

## Test

`SplitLineageTest.aNewEraIsAboveTheAncestorsAndFarAboveOneThatBeganAheadOfTheClock`.
