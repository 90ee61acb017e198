# Requests without a deadline behind a blocked apply thread

Topic: Overload and memory

Found by reading the code.

## How it showed

A full or stalled disk can block an apply thread. Requests that were with its dispatchers, or came in the 5 s before the node
counted as stuck, got no answer for as long as that lasted. Those in the queue were applied afterwards, however old.

## Cause

A request's four seconds began only when its dispatcher saw it, and were watched by the same thread.

## Fix

`WatchedRequest` gives each request a deadline on a thread that touches no disk. One that the dispatcher has not seen gets `overloaded`
and is never submitted. One that it has seen gets `outcome_unknown`, or `overloaded` if it is a read. A request that has waited 3 s
for a thread that is only slow is refused too.

## Cost

One more thread, and a timer entry for each request. That was not measured.

## Test

`NodeTest.requestsAreAnsweredWhileTheirApplyThreadIsBlocked`.
