# A lost history's grace held a recovered group's leases

Topic: Leases, sessions and time

A model that tested the core saw it in the code. Another showed it while looking for twins of [the read that outlived its era](a-read-outlived-its-era.md).

## How it showed

On three real nodes, n3 stopped, and the other two served on for 90 s and then had an outage of 8 s. n1 lost its disk, n2 was paused, and the group was recovered from n3.
n2 woke, was rebuilt from a snapshot, and later became the sequencer. A lease of 1 s then ended after 93 s. With a disk that is a day behind, no lease of the group would end for a day.

One try with n2 killed and restarted, instead of paused, did not show it. Nor did one in which n2 had no timer to send as it took over.

## Cause

Each replica notes in memory until when an outage holds leases, since it may be the next sequencer, and every timer message logs that time. It only ever rose.
A recovery goes on from the survivor's group time, so the snapshot took n2's state back, and left that time far in its future.

## Fix

After a snapshot, `TimerSender` forgets a grace that ends later than any outage in that snapshot could have asked for. An ordinary snapshot moves time forward, and so keeps its grace. No entry's meaning changes, so this needs no level.

## Test

`SurvivorScenariosTest.aGraceFromTheLostHistoryHoldsNoLease` found the task still claimed without the fix.
