# A lease ended in an outage, without its grace

Topic: Leases, sessions and time

Found by a model testing the task board. The stall was found by reading the code.

## How it showed

Two of three replicas were paused for 12 s. A lease was due 200 ms into that, and its holder kept asking for an extension. On the group's return the task went to another robot.

## Cause

A sequencer orders for a moment after its majority has gone. Its timer message survived, and was delivered ahead of the view that grants the grace.
And only the protocol's own stalls got such a view. If the apply threads stood still, roll calls were answered and nothing was recorded.

## Fix

A timer message names the time of the last entry that its sender has delivered, and ends only the leases that were due by then. That entry became stable, so a majority was there after they were due.
In a quiet group the first message marks the time, and a second ends the lease.

While timers run there is [an entry each second](quiet-time.md), so a gap of over 5 s is a stall, whatever its cause. The next timer message then grants the grace.
The gap is in elapsed time, so downtime counts. The sender decides on the grace, since whether a replica knows of running timers can depend on when it last wrote back.

The new checker found a third way: after a power cut a replica took its clock from a late message, and the flush believed it that the group had just served.
A flush now records an outage of unknown length unless a majority have a running clock (`GroupClock`).

## Cost

In a quiet group a lease ends one round trip later, with one more entry. If only the sequencer's apply thread stalls in such a group, leases get a grace that they did not need. So they do if a failover needs a replica that has only just restarted.

## Test

`TimerMessagesTest`: `aLeaseThatFallsDueAfterTheMajorityHasGoneGetsTheGrace` and `aStallThatNoViewRecordsEarnsTheGraceToo`; `LeaseGraceScenariosTest`.
`LeaseChecker` catches the planted bug `lease-ended-without-majority`.
