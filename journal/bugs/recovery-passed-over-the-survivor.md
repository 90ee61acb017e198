# A recovery passed over the surviving copy

Topic: Backups, founding and recovery

Found by a model testing the operator's commands on real nodes.

## How it showed

Two of three nodes had lost their disks. The third ran, had all 80,000 tasks, and was listed as intact. When it stalled for a
second during `viewq recover`, the two empty nodes recovered without it, and then rebuilt it to their history. 50,000 tasks were
gone, and the command exited with 0. A link of 100 Mbit/s did the same with no stall, since the recovery's own copying filled it.
On a deep backlog the command also gave up after ten seconds a node, and said that too few nodes ran.

## Cause

- The operator's word was a deadline and nothing else. For ten seconds a replica accepted whichever majority had answered
  in the last 600 ms, whatever its logs held.
- The command gave the word to the first node, an empty one, which had to copy every group before it could flush. That kept the window open.
- A replica whose history a recovery had outranked was treated like one that lags.

## Fix

The word is now a `Consent`, which names the end of a log. `FlushRules` adopts none that ends before it, both in the search and
on the promises. The command names the log that it listed. The replica raises that to any log that it has heard of in the last ten
seconds, which also covers a plain `POST /v1/node/recover` and `viewq cluster recover`.

The word lasts for as long as the recovery can go on, and ten seconds more. The command gives it to the node with the newest log,
and waits for as long as some node says that it is recovering.

`Outranked` stands before each way in which a replica discards history: a snapshot, a conflicting entry, a departure and a
withdrawal. If the group is in a later era, and its history is not known to hold the replica's last operation, the host must first set a copy aside.
The entries that the replica never knew to be stable go with it, since the last one of a quiet group is often among them.

| tried on paper | why not |
|---|---|
| Set the whole data directory aside, as start-up does | The node's other groups are live, and would lose a replica for nothing. |
| Write a backup's group file | It holds only delivered state, and `viewq restore` needs every group. |
| Deliver the log's end first, so that a snapshot has it all | That could answer a client for an entry that the group has dropped. |

So the copy is a data directory of its own, written through the same start-up code, and is put back like any other.

## Cost

A survivor that has really died holds a recovery up for ten seconds, and the command must then be run again. An outranked replica needs
room for a second copy of its state, and stays out of its group until it has it. A replica that only lagged may be set aside needlessly,
if its group has moved away or has had 100 views since. No format changed.

## Tests

`SurvivorScenariosTest` has the late survivor, the long copy, and the ways to be outranked. `NodeTest.whatARecoveryOutranksIsSetAsideAndCanBePutBack`
puts a real copy back, and `RecoverCommandTest` covers the command.
