# One meaning for each log entry

Topic: Tasks and storage

The state machine of 0.4.0 kept the rules of four earlier releases, and the group layer could bar and repair replicas of 0.3.0. A frozen 0.4.0 now takes older data to level 2, so all that is deleted. The hard part is an empty disk, which is sent old entries from its peers' logs. It keeps them out of its own log, and copies a snapshot as if the log had been trimmed.

## The problem

`LogVersion` was tested in 54 places, down to the search of a claim, so a new data structure would have had to imitate five releases. But a quiet group never trims its log. Its first entries can be from 0.1.0, and a wiped node is sent them at any level.

## An old entry at an empty disk

| option | verdict |
|---|---|
| Stop at its delivery, and let `StateRepair` copy a state | The plan. But the replica has acknowledged the entries by then, and votes with a log that it cannot turn into a state. A move could seat such replicas and drop the sound ones. It also keeps a mode in which a replica may neither lead nor be copied, and a copy set aside for nothing |
| The sender offers a snapshot instead | The sender may run 0.4.0 |
| Trim every log at the rise | The rise is made by 0.4.0 |
| **Refuse the entry as it arrives** | Chosen. The replica is then one that merely lags, for which every rule exists. `StateRepair` goes, and `OutdatedEntries` takes about 50 lines |

A follower looks only at entries that are stable already. No snapshot could pass a later one, and a replica that keeps up then pays nothing. An old entry that is delivered all the same halts the node, and its next start runs 0.4.0.
A follower must pass over all appends while it waits: each mismatch would have the log sent again. A candidate that fetches such an entry gives its flush up, and copies first.

A sequencer orders no old message. Were it to order a late one from a member on 0.4.0, every upgraded replica would halt. So that member's writes wait until it is restarted, which the upgrade does anyway.

## Groups that 0.4.0 founds

It founds each group at level 1, so the log begins with messages of version 6. The plan was to accept those while the group is empty, which needs the state on the ordering thread. But the level, the zones and the revocations never depended on their version, and an empty group logs no timer. So the first two bytes decide.

This release sends version 7 until a group has logged its level. The digest still leaves the zones out until then, as 0.4.0's does.

## What stays

- `countsDowntime`, `forgetsQueues`, `lastTicketOfFirstLevel` and `IdleQueueSearch`, since the rise converts nothing.
- The tasks of 0.1.0, which 0.4.0 does not convert on a low disk, and its notes on that (`FormerUpgrades`). They are written back unchanged, so a node can go back.
- The fingerprint from before 0.2.0. Two upgrades can fit into one retry window.
- Optional last fields of a few rows are still read by their own codecs, and not in the package `former`.

A replica that 0.4.0 was still repairing when it was upgraded now counts as outvoted. It stops, and says to move its data aside.

## What the deletion showed

Most tests of a dispatcher, and most of the Java client, ran against the oldest rules, since that was their fakes' default. The dispatcher's now run at the highest level, and the client's against today's fields. About twenty had pinned the old behaviour without saying so. None showed a bug.
The two pinned digests changed with their workloads' level. The new numbers were taken from the code before the deletion, at level 2.

## Refusals by cause

Four refusals were recognised by their whole text, so rewording one changed behaviour. `Failure.cause` replaces that. It cannot simply be added: 0.4.0 compares whole failures, unknown fields included, and would no longer reroute a request after a split. So below level 3 a relay link carries 0.4.0's texts (`Level2Refusals`), and a test compares them with its jars.
