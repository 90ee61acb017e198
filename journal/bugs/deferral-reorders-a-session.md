# A deferral changed the order of a session's writes

Topic: Leases, sessions and time

Found by models testing the task board and overload.

## How it showed

One connection pipelined 20,000 enqueues without `after`, beside a robot that claimed 4 MB. All were answered at the first try, and 59 had been applied before the one ahead.

## Cause

An entry that ran out of room deferred the rest of its operations. They went to the back of the queue, and the session's later ones passed them.

## Fix

A logged write names the SEQ of its session that is ahead of it on that node, and is deferred while that is undecided. It is worked out anew for each copy, so a predecessor that is refused
or given up holds nothing up. Writes that have not been sent wait on the node (`Pipelines`). A holder's write is sent once all the same, since being ordered keeps its lease; that now goes
for one that is refused as out of order too.

## Cost

A field in each logged write. Concurrent writes of one session on one node wait for a deferred one with a lower SEQ, for 3 s at most, and then are refused.

## Test

`DeferralTest`: `aSessionsLaterWritesDoNotPassADeferredOne` and the two after it.
