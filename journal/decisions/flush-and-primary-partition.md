# The flush and the primary-partition rule

Topic: Replication and failover

## Problem

A group must deliver the same messages and views everywhere, acknowledge only what survives any
minority's crash, and replace a dead sequencer in far less than half a second, whatever the backlog.

## Options

These were weighed by argument, not built side by side.

| option | why not |
|---|---|
| The ISIS flush: stop, exchange all unstable messages, acknowledge, install | Its cost grows with the backlog, and a failure restarts it. Its default delivery is not uniform: a member may act on a message that dies with it, which here is a robot sent to a pallet that nobody remembers. |
| Wait for all members and cut at the shortest log, as Derecho does | One slow follower stalls the group until it is evicted. If each of four followers is slow 1% of the time, 3.9% of operations wait; with three of five it is 0.0004% (arithmetic, not a measurement). A follower's crash becomes an outage. |
| JGroups | Its FLUSH protocol is gone from current releases, and it lets both sides of a partition run. |
| Dynamic voting: a majority of the last primary view only, as in Galera | Views shrink 5, 3, 2, and two machines then acknowledge. Losing both is losing a minority, so it breaks the first promise. Interrupted installs also need extra bookkeeping. |
| Fixed majorities only, as in Raft or Viewstamped Replication | Safe, but it has no views in the order, and lets {C, D, E} go on after the view {A, B, C} lost A and B. |

## Choice

Fixed majorities of the roster for safety, with a majority of the previous view's members on top, and
views as entries of the same log. The flush adopts the highest log of a wedged majority. Unstable data
is capped, so the flush copies at most a window, and the backlog waits at its senders.

Details that were decided while building it:

- **The candidate fetches the best log**, where Raft makes the best log's holder the candidate. It costs
  one round trip when the candidate is behind. It lets the placement decide who takes over, so a dead
  node's groups spread evenly, and it lets the hub of a star lead although its log is the oldest.
- **Bundles, not messages, are the unit of the protocol.** The sequencer orders and resends no single message.
- **No table of senders in the replicated state.** The first plan kept each sender's last ordered number
  in the log's summary, to be rebuilt on truncation and carried in snapshots. But a sender can read the
  same fact from its own log once that holds the new view. It declares the number with each submission,
  and the sequencer's table lives only for the epoch. The price: after installing a snapshot a sender
  cannot tell, so it gives its messages up and the clients retry.
- **Standing is one stored value**: the incarnation under which the replica was last admitted. Comparing
  it with the present incarnation gives voter, unproven or blank, so no restart can leave a flag wrong.
- **Founding and resuming are views.** The first plan put an outage's length in the flush's view. That
  view can take seconds to become stable if a replica must catch up first, and a sequencer that survives
  an outage has no flush at all; either way the leases' grace would be short. A separate view, ordered
  once the group has shown that it works, covers both.
- **Group time is taken over only from the adopted log's epoch.** The highest estimate of any participant
  is wrong: a node cut off since an earlier epoch still counts time that the group has since lost in a
  restart, and would end leases early.
- **An operator's recovery starts a new era of epochs.** Otherwise an absent replica could return with a
  higher epoch, win the next cut, and undo what was acknowledged after the recovery.
  Eras were first counted. A scenario with two recoveries, the second from disks that knew nothing of the
  first, then lost a write acknowledged after the second. An era is now at least the wall clock's second.
  Two more scenarios failed beside it: a recovery from empty disks waited for all five replicas to found
  the group, and a token that the recovery had lost was given out again. So a recovery founds the group,
  and tokens and session numbers leap with the era.

## What the cap on unstable data buys

`flush-backlog` freezes the sequencer first, so its backlog is never ordered, and it cannot show the failure. A scratch
version froze three followers for 450 ms instead, the successor among them, while enqueues poured in through the fourth. It then killed the
sequencer and woke the three. That node admitted 20,000 to 25,000 of the 50,000. One build had no cap: neither the group's
window of 1 MiB nor the dispatcher's.

| build | from suspicion to the new view, on the slowest member, ms |
|---|---|
| Without the cap | 343; 2,074; 644; 223 |
| With it | 165; 133; 81; 144 |

Without it, all that was ordered must be copied to the successor and on to a majority before the view. Five nodes shared eight cores with
other work, at a load average of about 70, so only the difference means anything. In the slowest trial all 50,000 were refused.
