# The Java example robot repeated a pick, and a crash

Topic: The Java client

Found by reading the code.

## How it showed

After a restore it picked again a task whose completion had not got through. A task that crashed it was resumed at every start, for ever.

## Cause

It knew a picked task by its token, which a restore changes. And only a claim counts as an attempt, so a resumed task never becomes dead.

## Fix

It remembers the id and the attempt until the completion is decided. It counts a claim's resumptions in a file, and gives the task back with a reason after three. Giving
every task back at a start would need no file, but would send another robot to a pallet that this one may be carrying.

## Cost

The example writes one small file in the temporary directory.

## Test

`RobotTest`.
