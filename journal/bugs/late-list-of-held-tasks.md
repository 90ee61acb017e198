# A late `held_by` said that a busy robot held nothing

Topic: The Java client

Found by a model testing the clients.

## How it showed

A robot held one task at every moment, and the answer to `held_by` took 3 s. Both clients returned an empty list.

## Cause

A late answer is checked by a read without payloads, and the clients kept only the tasks that were in both.

## Fix

The result is the check's answer, with the late one's payloads. If a payload is missing, the whole read is made again, and may take twice as long.
An opening's `held` is still only shortened, since newer claims are a later session's.

## Tests

`LateAnswerTest.aLateListIsReadAgainIfItsWorkerHasClaimedSince`, and its twin in `test_late_answers.py`.
