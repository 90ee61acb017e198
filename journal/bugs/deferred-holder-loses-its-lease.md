# A deferred holder loses its lease

Topic: Leases, sessions and time

Found by a model reviewing [bounded entries](../decisions/bounded-entries.md).

## How it showed

A `complete` is deferred whole with its `next`. In a queue that requeues, its lease could lapse before a later copy was applied, and the finished task went to a second robot.
The same held for any `complete`, `requeue` or `extend` behind writes that had used up their entry.

## Cause

A deferral left no trace, so the timers did not know that the holder had asked.

## Fix

From version 5 on, deferring such a command with the right token leaves its lease at least 10 s, in a queue that requeues. That outlasts the 4 s for which a node sends it again, and each copy renews it.
Applying the completion without its claim would have split one operation in two.

## Cost

If the operation is then aborted or given up, the lease ends up to 10 s late.

## Tests

`EntryLimitsTest.aHolderWhoseCommandIsDeferredKeepsItsLeaseUntilTheNextCopy`, for each verb. `ModelTest`'s reference has the rule too.
