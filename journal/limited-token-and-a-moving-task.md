# A limited token took a task that was being moved out of its queue

Found by two models, one testing the guards and one testing tokens.

An `update` with `where` moved a wave from `pick` to `hazmat`. A token that was limited to `pick` claimed by id a task that the update had not reached, and got it in `hazmat`. It could also move one back.

The right was checked against the task's row. The command then made the move that the update owed, and went on.

`Fate` is now the one rule by which operations take a task, and it gives the coming queue. From level 2 every replica checks that queue.
Checking after the move was rejected, since a refusal would then change a task and use up the operation's ID.

At level 1 replicas must decide as 0.3.0 does. So the node that takes the request checks, and logs a request that it would refuse with no queues at all. Every release refuses that, and still replays a retry.
What is left at level 1 is an update that the node had not applied when it sent the request.

It costs one more look-up at level 1. `LimitedQueuesTest` shows it at both levels.
