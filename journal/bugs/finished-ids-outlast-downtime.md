# Finished ids outlast downtime

Topic: Leases, sessions and time

Found by a model testing the task board.

## How it showed

With `--keep-finished 30s` and all nodes off for 50 s, an id that had finished 57 s earlier was still taken. A site that is off at night would refuse its recurring ids.

## Cause

Deadlines were in group time, which stands still while a group is down.

## Fix

They are on a clock that adds the downtime since the group's first operation of version 5. Using the sessions' clock would have shifted every stored deadline by all earlier downtime,
and forgotten tasks early. The ledger adds up each rise of the downtime, since a restored cluster begins counting anew.

## Cost

Three more fields in the ledger. The stop for the upgrade itself does not count: a replica that resumes from its store cannot tell when the last old entry was, and all must agree.
So tasks that finished before it are kept longer, once.

## Tests

`TimerMessagesTest.anIdIsFreeAgainAfterADayInWhichTheGroupWasDown`, and `TimersTest` for the upgrade and a restore. `EarlierLogsTest` shows that older entries ignore downtime as they did.
