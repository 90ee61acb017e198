# The claim that has waited longest gets the task, at any node

Topic: Speed and overload

## The problem

Nine equal robots waited, three at each of three nodes that were 2 ms apart, and tasks came one at a time. The three at the sequencer's node got 248 to 260 of 270 tasks.
Each replica parks its own claims, and wakes them when it applies an enqueue. The sequencer applies it first, and its probe needs no hop. So with more idle devices than tasks, a device's node decided whether it worked.

## Options

No format could change, since the fix has to run beside 0.4.0. Only the last was built.

| option | why not |
|---|---|
| A replica delays its probe if its first claim is young | It cannot know what is young. Every wake-up would pay for the delay, also where all claims wait at one node |
| Go by how long the last winner elsewhere had waited | Two replicas can each guess that the other's claim is older. Then both wait, in the most ordinary case |
| Pass all waiting claims to the sequencer | A hop for each, and every waiting claim would have to move at each change of view |
| Each replica tells only of its first claim | Exact for single tasks. Of a batch, the fastest replica would take all but one for each rival |
| **Each replica tells of all its claims, but only on a queue that is contested** | Chosen |

## The design

The log already had what was needed. A probe that finds nothing is applied by every replica, names its queues, and carries the time at which the claim was asked. So every replica can list the claims that wait elsewhere (`OtherWaiters`), until it sees them decided.

- A replica wakes a claim only if the queue has tasks for all the older claims too.
- A replica that has seen another's probe on a queue in the last five minutes has its new claims probe once before they park. That tells the others of them. Where all claims wait at one node, as with the Java client, nothing is sent.
- The log does not show that a caller has hung up. So tasks are left to others for 30 ms and the rest of a tick. Then the replica forgets all that it knew of that queue, so that one task pays for any number of stale claims. A change of view does the same at once.

On a contested queue a claim costs one more message when it parks, also when an idle device renews it. In return no probe loses a race, where before up to four did for each task.
A replica of 0.4.0 leaves nothing to others, and so gets more than its share, as before.

## Result

In the same run on real nodes, each of the nine robots got 29 to 31 of the 270 tasks. `WaitingAtAnyNodeTest` holds unequal numbers at the nodes, and batches, to one task in ten of an equal share.
