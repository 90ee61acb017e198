# A made-up id cannot be named

Topic: The API

Found by a model testing the task board.

## How it showed

When clients had taken both usual forms of the next id, the task got one that ends in U+0001. It could be claimed, but every request that named it got 400, so it kept its lock for ever.

## Cause

Validation let a control character pass only in the id of a reply. The test of that form ran below the validation.

## Fix

A reference to a task may have this form too. A new task still may not. Tasks that are stuck in this way can now be finished.

## Cost

None.

## Tests

`EntryLimitsTest.anIdIsMadeUpEvenIfBothUsualFormsAreTaken` now validates the id.
