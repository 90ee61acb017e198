# Measuring downtime

Topic: Replication and failover

## Problem

A result must be refused from 2 s after its window, also when every replica was down meanwhile. Only wall
clocks can measure that time, and a wrong one must not end windows early. Fault runs kept finding results
replayed late after all nodes had been killed, by up to 4.7 s.

## What was tried

| design | what broke it |
|---|---|
| The smallest reading, from anchors that may drift by 1 s | Each total restart gave that second away |
| The same with 50 ms, anchored once a replica serves | A kill within half a second of a failover credited nothing |
| Anchored ahead of the epoch's first entry; a majority must have followed that epoch | Seeds 1210706883 and 1274434475 still failed 1,225 times in 775,452 exchanges |

The first two fixes each treated one symptom. The design had three faults, each now a scenario:

- An epoch can be adopted although only a minority saw it, so readings of one epoch are not enough.
- A follower took the sequencer's *newest* word for the time. After a pause or a partition that word is
  seconds old, and it went into the anchor.
- The smallest reading lets any one lagging or reset clock cancel the whole downtime. A clock that is reset by
  a power cut is the commonest wrong clock there is.

## Choice

Anchors are on the elapsed timeline, which all epochs share. A flush credits what a majority of the clocks
have reached. Readings from earlier epochs vouch, but are capped by those of the adopted one, since they
still contain any time that was lost in between. A word that is later than drift explains is ignored.

Both seeds then passed, in 715,986 exchanges. Two other designs were thought through and not built. Putting each participant's wall clock into the view
still leaves only two witnesses when four of five answer. Ordering nothing until an epoch's view is stable
would put a round trip and a sync into every failover.

## What is left

With a temporary check, 218 of 3,000 seeds lost over 900 ms somewhere. In the twelve that were read, a restart of
most replicas met wrong clocks, lost disks or a reading that lagged by seconds, so that fewer than a
majority were right. Taking a higher reading would recover most of that, at the price that two wrong clocks could
end a window early. A late replay harms nobody and an early refusal does, so the majority stays.

Small losses also add up. In a fault run on an overloaded machine, with six restarts of all nodes in 390 s, the groups' anchors moved by 0.6 to 1.3 s, and 31 retries were replayed just past the 2 s.
A follower's anchor lacks the time that the sequencer's word was on its way, and its report lacks its own way back. The former sequencer's reading has neither loss when it leads the flush, but it is outvoted.
So the candidate's own uptime now counts, if it followed the adopted epoch and has not rebooted. It adds at most 500 ms to the majority's reading, since it too could be wrong. After reboots there are only wall clocks, and the losses still add up.
