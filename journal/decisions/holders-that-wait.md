# Requeues wait for the holders that asked in time

Topic: Tasks and storage

This replaces the notices of [a refused holder](../bugs/refused-holder-loses-its-lease.md), and closes
[the switch to requeue](../bugs/lease-at-a-switch-to-requeue.md).

## Problem

A thousand robots sent `complete` with results of 200 KB, 3 s before their leases ended, and 730 tasks went to a second robot.
Of those robots, 41 had never been refused: their requests lay unread in sockets, or queued. In a second story, robots that renewed
leases of 3 s lost them while their node was frozen. The group failed over in a fraction of a second, so no grace was due.

About ten places refuse or delay a command. Two of them told the timers, by a message in the log.

## Options

| option | why not |
|---|---|
| A notice from each place | A request that lies unread is in no place, and the log is what an overload blocks. |
| A lane for holders | It was there, for 8 MiB a pass. A flood of holders fills it. |
| A bit in the heartbeat, set for 10 s after a refusal, a wait of 250 ms or a long pass | It comes too late for a request that arrives just before its lease ends, and a frozen node sets no bit. Where every answer takes 250 ms, it would be set for ever. One group without a majority would stop the requeues of all the others. |
| Hold all leases back, through the time that timer messages already carry | It needs no new format. But it hides overdue tasks from those who never requeue, which is the default. |
| Extend each lease as it falls due | It rewrites each task again and again, and reads would show leases that grow. |

## Design

A node reports what it has finished, not what is wrong. Each heartbeat says for each group: "every holder's command that reached me
more than this long ago is decided". The sequencer requeues only leases that ended before the oldest such time (`HolderWaits`).
A report that is not renewed grows older by itself, so a stalled thread or a frozen node holds requeues back by doing nothing.

| what happens to a command | how it is seen | requeues are |
|---|---|---|
| It lies unread | Every 50 ms a client thread notes the time, and reports it once it has been through all its sockets (`ReadProgress`) | Late by the thread's lag |
| It lies behind a full window of a native connection | The connection's backlog keeps that time from advancing | Late by the backlog's age |
| It is queued, in flight, deferred or passed on | `Intake` wraps its caller | Late by its age, in its group |
| It is refused, or its outcome is unknown | The same wrapper, or the port if it was never decoded | Stopped in its group for 10 s |
| It is pipelined behind another HTTP request | The same as a full window, but dated afresh with each read | Late by the backlog's age |
| Its node is silent for over a second, or restarts | No report comes, and the last one is kept for 15 s | Late by 15 s at most |
| Its node has no replica of the group | [A tree of all nodes](#nodes-that-the-sequencer-never-hears) carries its reports, and a relay link to the group does once a wait passes 150 ms | The same, which is why every requeue waits 300 ms more |

A refusal stops all of a group's requeues, not only those after its own arrival. A first draft kept the time of the first refusal.
But a client that goes round the nodes starts afresh on each, and when the first node's record expires the lease is uncovered.

A holder that hangs up is treated as still there. Otherwise its command is dropped without a reply, and nobody can tell a
client that gave up on a slow node from one that sent its request and left.

`out_of_order` holds nothing back, since any client can have it from a healthy group. Such a command has been in the log, which keeps
that one lease for 10 s, now in any queue, so that a switch to `requeue` finds it kept.

In the state machine, a due alarm of a queue that requeues moves to a second index until a timer message allows it. So it is not in the way of the
queues that hold, and a postponement costs one step for a queue, however many of its leases are due.

A model testing the first version found three gaps. A node without a replica reported only trouble, so its freezing went unseen. A pipelined
HTTP request counted for nothing. And each silence stopped *all* requeues for 15 s, so a node that froze every 11 s stopped them for ever.
A silence now holds only the leases that end after it began.

## Results

Three real nodes, one run of each on a busy machine. In the freezes, 20 robots renew leases of 3 s every 0.7 s, and turn to another node after 6 s.

| story | release 0.2.0 | now |
|---|---|---|
| 1,000 completions of 200 KB, 3 s before the leases end | 730 tasks lost | 0 |
| The robots' node, the sequencer, is frozen for 3 s; for 9 s | 20; 20 | 0; 0 |
| All nodes are frozen for 3.5 s | 20 | 0 |
| From a lease's end to the next claim, on a healthy group | 23 to 47 ms | 372 to 389 ms |

The race in `HolderScenariosTest` swept 120 ms around the lease's end, and so no longer met a requeue. It now sweeps 520 ms in the same steps.

## Cost

- On a healthy group a requeue comes about 0.4 s after the lease's end, with one more timer message.
- A rolling restart delays requeues until 15 s after each node stopped.
- A holder that is refused for ever, as by a full disk, stops its group's requeues for ever. The notices held only its own task, and checked
  its token, which cannot be done for a request that was never decoded. A cap would turn that delay into a task done twice, so there is
  none: `viewq_group_requeue_delay_seconds` and an alert show it.

## Nodes that the sequencer never hears

At first a node without a replica was watched only over the relay links that it had used in the last 28 s. A command that lay in any other frozen node held nothing back, and I
thought that watching those would take heartbeats between all nodes. `HolderAtAnOutsiderScenariosTest` lost its task in three stories of three.

| option | verdict |
|---|---|
| The group records through which node each holder claimed, and watches those | Behind a load balancer the next command goes to any node. It also puts nodes into the replicated state |
| Heartbeats pass on their neighbours' waits | The ring of 1,000 nodes is 125 hops across, and a drained node has no neighbours |
| Use the map's tree | It follows the directory's replicas, and its thread may block on the disk |
| **A tree of its own, on relay links** | Chosen. The sequencer needs only the maximum, and a maximum can be gathered |

Every 60 ms a node tells its parent the longest waits below it, and its children those of all nodes (`WaitTree`). What comes down never goes up again, so a node can have two parents while it changes over.
A parent has a lower number and at most 16 children by choice, so 1,000 nodes are three levels deep. Each report is dated in its receiver's clock, so time on the way counts as waiting.
The last report of a broken link goes on ageing at both ends for 15 s. That covers the failed node, and also the second or two in which its children find another parent.
The tree's waits are cut off at 15 s, so that one broken node cannot stop the requeues of a whole cluster.

The price is that the loss of *any* node now makes the requeues of all groups up to 15 s late, where only its neighbours' were. Nothing else waits, and the default, which holds, is untouched.

A site's groups go by a second tree, of that site alone, since a site must not notice another's failures. To them a node of another site is part of the network, until it has passed on a claim or a
holder's command for the group. From then on it reports to the group for as long as it runs, since a lease may be of any length.

## Not covered

A request in a node that has been frozen or cut off for over 15 s, which equals one that was lost on its way.
A request whose client is slow by itself has not been made yet.

## Requests that the node kept from being made

A test that sent a command and closed at once failed once on a busy machine: a plain connection that hung up before its first turn was closed unread.
Going through every place that drops or leaves bytes found nine more of its kind.

| place | now |
|---|---|
| A plain connection hangs up before its turn, or a TLS one right behind its handshake, which was lost even on an idle node | Its bytes are served by a connection that is gone from the start, so only holders' commands get further |
| An HTTP client hangs up during its token's check | Refused in its group, if the token is good |
| A connection ends with input that waited for room, or the node drops one that has a good token | Refused in all groups |
| A full window on a connection that has carried no claim yet | Counts like any other |
| A stopping node closes its sockets | Refused in all groups |
| A newcomer is turned away, loses its seat within 2 s, or its handshake makes room for another | Refused in all groups |
| The kernel's backlog, and the handshake threads' queues | One more intake, driven by the thread that accepts (`AcceptProgress`). It wakes the handshake threads only while they have work |
| A body that goes on only as it is read; a client that waits for a handshake or the greeting | A *holdup*, below |

Reporting what has been read does not cover the last row. The node catches up, reports that, and only then does the request come. Two designs were dropped:

- **Count an unfinished request from its first byte.** One robot that loses its Wi-Fi in the middle of a body would hold up all requeues for a minute, and so could any stranger.
- **Take any wait of over 150 ms as a refusal.** Each hiccup would stop all requeues for 10 s.

Instead a connection adds up only the time in which its *loop* was late (`Holdup`), and for the next 10 to 20 s all of the node's waits count as that much longer.
On a healthy node that is 0, whatever clients do. A client that hangs up after a holdup of 150 ms has been refused.
The price: after a freeze of 3 s with clients connecting, requeues stay 3 s late for up to 20 s. And strangers who keep every seat of a node turning over stop its groups' requeues, since a holder could not get in either.
