# Renewals waited behind a completion that a full disk refused

Topic: Workers

Found by a model testing the clients.

## How it showed

A worker with two handlers finished one task on a full disk, and then renewed the other no more. Its lease lapsed, and it heard of no cancel or successor.

## Cause

A session keeps its operations in order, so the refused completion held up all later ones.

## Fix

A worker needs no order among its tasks, and now asks for none. Python's [has its own kind of session](renewals-in-single-file.md). Java's is in another package, so `Operation.unordered` is public.

## Tests

`WorkerDoubtsTest.aCompletionWhoseClaimIsRationedIsPassedByAPlainOne` has a later operation pass a refused one. `test_the_renewals_of_many_tasks_overlap` is Python's.
