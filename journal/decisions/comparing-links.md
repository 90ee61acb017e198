# One judge of slow links, which compares them

Topic: Replication and failover

[A judge by probes](judging-paths.md) has since replaced this one.

This replaces the rules for [a bad link](../bugs/sequencer-behind-a-bad-link.md), [a busy one](../bugs/busy-link-taken-for-bad.md), [a slow intake](../bugs/sequencer-with-a-slow-intake.md),
[long links](../bugs/long-links-taken-for-slow.md) and [many peers](../bugs/many-peers-on-a-slow-network.md).

## Problem

Each of a node's 64 replicas judged the same links, through seven questions that six classes answered. Each rule mended the one before. All went by fixed rates, since full
links look the same on a bad cable and on a network that is slow for all. So a node with 12 Mbit/s beside others with a gigabit kept its groups, a network that was slow for all
changed sequencers to no purpose, and a mended node waited five minutes.

## Options

| option | verdict |
|---|---|
| Move the same rules into the detector | Less code, and the same three faults |
| Try another sequencer, and see | Every long import on a full network changes views |
| Remember the highest rate that each node has carried | A socket that is read after a pause shows any rate, and a follower has sent little |
| **Send padding, and time it** | Chosen. It had been rejected for adding load to a full network, which proved to be the hard part |

## Design

- **Late.** A data link carries its sender's clock ten times a second. `PeerHealth` holds that against the newest heartbeat, so distance cancels out, and needs no rule.
- **Full.** A node's links are full if, for a second, each majority needs one that is late (`Congestion`). The receivers' counts travel in heartbeats, so the node knows at what rate.
- **Slow.** It asks one neighbour to exchange padding with the others (`SpeedTrial`). If half of those links together carry twice that rate, the node declares itself slow, and its followers replace it.
- **Mended.** It holds the same trial itself every 10 s. If the first one passes, trials cannot show its fault, and the next rest is four times as long.

The simulator now runs this very judge. It used to answer the seven questions from a model.

## What failed

- **All neighbours held trials, with at least 32 KiB a link.** On a network that is slow for all, the padding filled the other links, whose nodes then asked for trials too. One entry of 3 s
  became an outage 15 s later. Now one neighbour is asked, ever more seldom, a node with full links holds none, and the padding is about half a second of the rate in question.
- **Such a node took its turn as a candidate with those that lag.** It then never led in the short gaps between another's failing flushes, and a group of three stayed without a sequencer.

## Two changes to the verdict by heartbeats

Two slow nodes hid each other, since a node had to be slower than *every* other. That rule is there for two distant rooms. But the nodes of a far room are near each other, so each heartbeat now says how near
its sender's nearest peer is. Nodes that are far from all do not excuse each other.

Each verdict made the next take four times as long, and each recovery too. So a node that failed ten times in a row was left ever later. The patience now grows only when the verdict moves to another node,
and the recovery only when the slowness ended with the role. Those are the two signs that the load is to blame.

## Cost

Heartbeats are 28 bytes longer, and the notes of traffic are gone. A slow node's own trial fills its links for about half a second in ten. Links of over 100 Mbit/s are never judged, since a trial would need many megabytes,
and a node that is short of processor time could be taken for one.

## Tests

Three scenarios described the old rules, and were replaced. A network that is slow for all now must change no sequencer, where it had to change one or two. A slow node must get no group back for as long as it is slow, and must get it
within 40 s of being mended, where it waited five minutes either way. And `LongLinkScenariosTest` reached its subject, the order of candidates, by having one bad link depose a healthy sequencer. It now makes the verdicts up.
