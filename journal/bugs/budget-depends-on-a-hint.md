# The budget depends on a hint

Topic: Overload and memory

Found by a model reading the code, and shown on real nodes by one testing upgrades.

## How it showed

One node had missed the last claims under 0.1.0, and replayed them after the upgrade. When their leases lapsed, it reopened fewer lanes than the others, and so deferred
a claim in another entry. Its results then differed, and it stopped.

## Cause

Freeing a lock earned lanes for the entry only if its holder's row said that some may be parked. A row of 0.1.0 always says so, and one that a replica made by replaying the same claim need not.

## Fix

From version 5 on, lanes are earned only if some really are parked. Entries of version 4 keep the old rule, as nothing tells which kind of row their replicas had.

## Cost

None.

## Tests

`EntryLimitsTest.theBudgetDoesNotDependOnWhetherAHoldersRowSaysThatNoLaneIsParked`.
