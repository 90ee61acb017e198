# Moving a group's replicas

Topic: Replication and failover

## Problem

A seat must go from one node to another under load, whether the first is alive, dead or the sequencer. The
rules for flushes and for disks that forget assumed a fixed roster. Three things break once it moves: majorities of
different rosters need not overlap; a replica that deletes its data on purpose looks like one that lost its disk; and
a sleeper's roster may name only nodes that have long left.

## How a seat changes hands

These were weighed by argument. Only the last was built.

| option | why not |
|---|---|
| Treat the newcomer as the leaver with a wiped disk: one view swaps the seat, and only the other four make it stable | Safe, but the group is a voter short until the newcomer learns of it. A group of three stalls on one failure just then, and a group of one has nobody to make the view stable. |
| One view swaps the seat, and the newcomer votes at once | {A, B, F} and {C, D, E} are majorities of the two rosters. |
| Release first, then seat | Short of a replica in between, and impossible for a group of one. |
| Joint consensus: a view that needs majorities of both rosters | Slightly more available while the leaver is dead. But every rule (stability, barriers, cold start, full roster, recovery) would count twice. |
| **Enlist, seat, release**: rosters of 5, 6, 5 | Chosen. Each rule stays as it was, with the majority read from the view. Growing and shrinking come free. |

Enlisting is needed because a replica votes only once it knows that its admission is stable. Without that step the
sixth seat would be filled by a replica that cannot vote, and a roster of two could never make it stable.

The price: for one step the newcomer is a member like any other. If it and the leaver of a group of three both die
within those milliseconds, the group waits for one of them, or for an operator (groups-of-three-that-waited.md).

In a scripted run with one writer and a snapshot of 100 KiB, the leaver was released 412 ms after the wish, and 434 ms if it
was the sequencer (simulated time, news of the record up to 600 ms late).

## When the leaver may delete

| option | what goes wrong |
|---|---|
| When it delivers its release | Its host may restart with an older map, and start a blank replica of the old roster. A group of one is then founded anew. A replica that slept never delivers it at all. |
| When the hosts' record no longer names it | Late news of one release can arrive after the node has been given a seat again. |
| When it has a tombstone on disk | A tombstone goes with a wiped disk, and stays for ever on all the others. |
| **When the record no longer names it, and is not behind its log** | Chosen. |

The record then does three more jobs. Reports carry it, and no flush adopts a log that is older: otherwise a sleeper,
one old disk and one replica that is wanted back make up a whole old roster. It shows that a release is stable when
no remaining log does, without which a group of one waits for ever for the leaver. And a recruit is seated only once it is
on record, so the record names every replica that has a vote, and is enough to find the group. Moves therefore stop
while the record cannot be reached. Service does not.

## A node that gets a group again

Incarnations were per node. A node that dropped a group and replayed its log later would meet the old view that
admitted it, and become a voter that has forgotten its promises. So each replica mixes a random tenure into its disk id.
The server seeded each replica's randomness from the process and the group's number, which would have drawn the same tenure twice.

## Evidence, and wrong guesses

Eight bugs were planted. Six fall to a checker within five seeds. Departing on late news and reviving an old roster
fall only to their scenarios, not to 100 seeds.

- Swapping the seat in one view was expected to lose data at once. With its own check switched off, no checker objected in 100
  seeds or any scenario. The likely reason is that the majority of the previous view's members makes the two sides overlap too.
  That rule counts by name, whatever the disks hold, so safety must not rest on it.
- A reused tenure did no visible harm in 100 seeds either, so `RosterChecker` watches for it directly.
- Departure also compared wish versions, for a newcomer whose enlistment was cut. Removing that changed nothing: the wish
  that cancels the move takes the cut step's generation. It is gone.
