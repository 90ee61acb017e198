# `recover` said to cancel finished steps

Topic: Backups, founding and recovery

Found by a model that followed the manual on a secure cluster of three sites.

## How it showed

`viewq recover` ended with "Cancel any that were done". Cancelling a finished pick also cancelled its pack and ship. The manual said to complete such a task before the resume, but a ready task cannot be claimed in a quarantine. It named a supervisor, who may not complete another worker's task.
After a site's restore, the `viewq resume` that `recover` named was refused.

## Cause

The advice was older than steps, and no test carried it out.

## Fix

The command and `recovery.md` now give one order: complete the held tasks, resume with the robots still stopped, and then claim and complete the rest. The page names the admin, and has whole commands. `recover` prints the resume that each unfenced site needs.
Carrying the steps out on real processes found a fault in the first draft: it moved old data to a folder inside the data directory, on which a node refuses to start.

A step with a delay still cannot be completed before that delay has passed anew, and the page says so.

## Test

`RecoverCommandTest.listsWhatWasLeftOutAndSaysToCompleteWhatWasDone`.
