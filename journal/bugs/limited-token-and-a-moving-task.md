# A limited token took a task that was being moved out of its queue

Topic: Tokens and certificates

Found by two models, one testing the guards and one testing tokens.

An `update` with `where` moved a wave from `pick` to `hazmat`. A token that was limited to `pick` claimed by id a task that the update had not reached, and got it in `hazmat`. It could also move one back.

The right was checked against the task's row. The command then made the move that the update owed, and went on.

`Fate` is now the one rule by which operations take a task, and it gives the coming queue. From level 2 every replica checks that queue.
Checking after the move was rejected, since a refusal would then change a task and use up the operation's ID.

At level 1 replicas must decide as 0.3.0 does. So the node that takes the request checks, and logs a request that it would refuse with no queues at all. Every release refuses that, and still replays a retry.

That left an update which the node had not applied when it sent the request. Of all that a level 1 entry can be made to depend on, only its expiry can exclude that (`MoveNotices`).
A moving update is first logged as a copy that has expired, and takes effect no sooner than 1.5 s later. A limited request expires 1.5 s after the last entry that its node has applied, or sooner if it knows of such a notice. It is then checked and sent again.
A level 1 request that is ordered after the rise is judged by the new rule.

| rejected | why |
|---|---|
| A barrier before the request | The update can still be ordered in between, and a sender that floods wins that race |
| Holding the answer back | The task is claimed by then, and shows in `held` |
| Sending both only from the sequencer's node | A change of sequencer opens the race again |

The costs are all at level 1, with tokens. A moving update begins 1.5 s later. A limited token's claims and moves by id wait for up to 8 s at a replica that has just started, and fail while ordering takes over 1.5 s.
A model reviewing this found that refused moves held up limited claims, and that moves failed on disks that take 2.6 s. A refused move is no longer announced, and a move has longer to be ordered.
A notice long enough for limited claims on such disks would make every move outlast its request, so those [reserve their time](limited-claims-in-a-slow-group.md) instead.
A node of 0.3.0 neither checks nor announces, so the hole closes once the last is upgraded.

`LimitedQueuesTest` shows it at both levels.
