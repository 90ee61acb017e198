# A holder lost its task at a node that had long been cut off

Topic: Leases, sessions and time

A model that checked a record of clients found it: 98 holders lost their tasks in one cut of 27 s, in a queue that requeues. Each had sent `extend` in time, got 503 from a node that had been cut off for over 15 s, and asked another node 2 s later.

The promise gives a holder 15 s from *its request*. [The sequencer](../decisions/holders-that-wait.md) counted 15 s from the *start of the silence*, and then forgot the node, which went on telling holders to retry.

| option | verdict |
|---|---|
| Keep a neighbour's last heartbeat for ever, capped at 15 s | It misses nodes without replicas, and a sequencer that starts during the cut |
| Have the tree's reports count their nodes | A new format, so it would wait for the next level |
| **Each node reports the neighbours that the map gives it in the tree, and that it lacks** | Chosen. Any cut crosses an edge of that tree, and one end of the edge is on the sequencer's side |

`MissingNeighbours` gives the time since such a neighbour went missing, up to 15 s. A link does not say who dialled it, so children are only counted. A foster child can make up the count, but then reports its own parent.
The wait lasts for 15 s after the return, since a node that was frozen may come back as a new process, which knows nothing of what lay in the old one's sockets. That does not hold for the first moments of a new tree, or each start of a cluster would delay requeues.

**The cost.** While any node is down, `on_overdue: "requeue"` acts 15 s late, and not only in the first 15 s. At a site that holds only for its own nodes. `requeue_grace_ms` still bounds it, and the default, which holds, is untouched.

`HolderAtAnOutsiderScenariosTest` has three new stories, and the planted bug `requeue-forgets-a-silent-node` takes the fix out.

**A changed test.** `goingBackToAParentThatHasReturnedDelaysNothing` demanded a prompt requeue 5 s after a dead node's return, which is the unsafe case above. It is there to show that a change of parents counts as no broken link. So its lease now ends 15.8 s after the return: later than the absence counts, and earlier than a link that broke in the change would.

**Still open.** A node of another site that passes requests on is still forgotten after 15 s.
