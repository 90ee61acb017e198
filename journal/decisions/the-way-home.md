# The switch, the gap and the way home

Topic: Backups, founding and recovery

A [promotion](promotion-and-its-fence.md) leaves a site at another's machines, and its old nodes with work that nobody has seen. So it needs three more things: a list of that work, a way back that loses nothing, and clients that find the site wherever it is.

## The switch

A switch is the usual move of replicas, so the `group` module did not change. The map only says where a site serves, and that site's ring then plans its groups. That one rule keeps `rebalance`, drains and splits from taking them home.

| choice | why |
|---|---|
| The groups first go onto the keepers, and spread over the host's other nodes afterwards | A newcomer begins from its copy, so no snapshot crosses the uplink |
| It is refused unless there is a keeper for each replica | The others would each need a snapshot, at no limit of rate |
| One group at a time | A group with seats on both sides sends its entries uncompressed, once for each far replica, and a cut at two seats and two stops it |
| A leaver keeps its store and drops its journal | The store has only stable entries, and the vote goes with the journal. A crash in between leaves a blank replica, which leaves again |
| Both sides have keepers meanwhile, and each its own puller | Either place may be lost at any step, and the other must then be promotable |

What the simulator showed:

- **Leavers were copied whole after all**, six times in a switch there and back. The log of the second leaver begins a few entries after the first one's end, so the first was told that its entries were gone. A copy that lags by under 5 s now asks the site instead.
- **A zone that was moving away lost its standby** when the switch ended, since its seats were still at the old place. The switch now waits for it.
- **A shared group counted as the site's**, in 2 of 251 seeds, since two places together had its majority. Each place is now judged alone. With only two sites one of them has that majority for good, and a switch on real nodes waited for ever. A shared group now never counts.

A wrong guess was that the puller should give way while a group moves to it, as it did for single zones. In a switch that would change the puller 24 times. Another keeper now pulls only that group.

## The gap

| option | verdict |
|---|---|
| Download the old replica, as a backup does | The whole group would cross the uplink for a second of work |
| Decode the old log | It is trimmed after each checkpoint, and an entry does not say what it did |
| **Read the old replica's events by position** | Chosen. A binary search over blocks finds the start, and each page is bounded |

Each group lists the zones that it has at its end, so a split in the gap repeats and hides nothing. The command looks each task up at the new side, a page at a time, and keeps nothing.

A model that followed the first version's advice to the letter lost work in three ways. It said to cancel a task that the old side had finished, but a cancel ends the later steps too, and does not take a task from its holder. And a task that was cancelled and enqueued again under its id was not exported, since an older one had that id. So the list now tells completed tasks from stopped ones, and compares the times of enqueueing.

## The clients

Listing the standby among a client's nodes would have needed no code, and clients of 0.4.0 would have followed too. But 6,000 devices would then send every retry across the uplink in each failover. So the addresses are a field of their own, and get only a question for the map: first after 2 to 10 s of failure, and then every 30 to 60 s.

At first only silence counted as failure. One surviving node that refused every call then held its clients for good.

## Measuring it

The first scenarios slowed the uplink after the backlog had been copied. BBR kept the loopback's round trip of 7 µs for those connections, and held their windows to about 14 packets. The delay is now there from the start. [The figures](../measurements/measured-standby.md) are apart.

## Not closed

- After a group has arrived, its devices are served through their old nodes for up to 20 s, while they spread their handshakes. The longest waits that were traced began there, and the uplink was not full.
- Links that carry a moving group use the kernel's default congestion control, not the standby's own BBR.
- A switch that is turned back at a site with more nodes than keepers may move groups there needlessly.
- `gap` lists no change of a queue's or a lock's settings, since those make no events.

**Tests.** `SwitchScenariosTest` has a fault at each view, and `InterruptedMovesTest` a promotion at seven steps of a switch and three of a move. The seeds from 4000000000 and 5000000000 on also switch. `WayHomeTest` has the commands on real nodes.
