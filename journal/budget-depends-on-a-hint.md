# The budget depends on a hint

Found by a model reading the code.

## How it showed

It was not seen on real nodes. In a test, two replicas reopened different numbers of lanes in one timer message. They could then have deferred different claims, and stopped over their digests.

## Cause

Freeing a lock earned lanes for the entry only if its holder's row said that some may be parked. A row of 0.1.0 always says so, and one that a replica made by replaying the same claim need not.

## Fix

From version 5 on, lanes are earned only if some really are parked. Entries of version 4 keep the old rule, as nothing tells which kind of row their replicas had.

## Cost

None.

## Tests

`EntryLimitsTest.theBudgetDoesNotDependOnWhetherAHoldersRowSaysThatNoLaneIsParked`.
