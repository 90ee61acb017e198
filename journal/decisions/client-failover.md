# The Java client: order, hedging and giving up

Topic: Replication and failover

## The problem

A device must leave a silent server about as fast as the cluster does, its pipelined operations must
stay in order while it does, and one process must be able to carry tens of thousands of devices. The
options below were weighed by reasoning; only the chosen design was built and measured.

## Keeping a session's order

| option | verdict |
|---|---|
| One operation in flight for each session | Simple, but a producer gets one operation a round trip. |
| Resend in order, and trust the connection | A refusal of one operation lets the next overtake it, and so does a hedge. |
| Each copy names its undecided predecessor in `after` | Chosen. The cluster enforces the order, so any copy may go anywhere. |

`after` is worked out anew for each copy, because an invalid predecessor is never decided by the
cluster. A copy that is refused as out of order waits for its predecessor to be resent or answered,
not for a timer, so one refusal cannot start a storm.

## Deadlines

Dropping an operation at its deadline breaks the order: a copy on its way can be applied after its
successors. Retrying it for ever lets a claim take a task long after the caller has gone, and leaves a
session stuck behind an enqueue that a full disk refuses. So the client turns it into a `resolve`.
That, like an application's own `resolve`, must wait until all earlier operations are decided:
aborting B while A is undecided would let C, which names only B, overtake A.

## Telling silent from slow

Hedging every late answer doubles the load on a cluster that is already behind, and during a view
change, when every replica is late, sends each device round all five. So lateness is judged twice. A
node that has sent nothing at all is left after one hedge delay, outside the retry budget. A node that
still talks gets four, within it. If the standby is late too it is pinged, which shows it to be
alive while it waits out the flush. At first every resend carried a ping, which tripled the messages of a stall.

## When to dial

A late node was avoided for 2 s, so a client whose two nodes were late had none left, and dialled a third for its
next request. After a failover, with one connection, it did so after 120 ms. At 17,000 clients that
[turned any stall into three seconds](first-failover.md). Where a request goes and whether to dial are now two decisions:

| evidence | then | now |
|---|---|---|
| A node talks, but is late | Dial after 4 hedge delays, or 10 with two connections | After 40. A node that talks passes a request on or refuses it, so another seldom helps |
| Every connection is silent | After 1, or 10 with two | After 9, counted from an unanswered ping. A first try allowed a lone connection 4, and a stall of 250 ms still cost 1.5 s |
| A standby is late | Another is chosen, and dialled within 20 s | It stays the standby |

The price is paid by a client without a standby: a silent node costs it 300 ms and a handshake.

TCP's estimate of the hedge delay needs dozens of answers to forget a slow spell, such as a fleet's start. A killed node's sockets
stay open for hundreds of milliseconds, so the longest wait is that of the client with the longest delay. The estimate is now
held to three times the slowest recent answer.

## Standbys that gather

A client kept whichever second connection it had. After a handover that is the one to the node that stood in as sequencer, so a rolling restart
left 43% of a group's standbys on its successor, the very node that `two-silent` also harms. The first guess had been the preference for nodes that
had never failed. The draw was uneven too: turning the list of replicas gave the one after the sequencer two chances in five.

Each client now has an order of its own for the nodes, and its standby is the first that is not the sequencer. If it has another, it dials
that one at a random moment, once 20 s have passed since it last failed, and lets the other lapse. Preferring the successor would save a hop in
a single failure, and lose every connection in that double one.

## A node that has lost its role

A client that learns of a new sequencer dials it at a random moment in the next 20 s, and meanwhile kept the node that had last served it. If that was the former sequencer, which had lost its role for being slow, the device
stayed slow too. From 5 s after the fault, p99 was 11.3 times normal in `lossy`, and 8.0 in `slow-cpu`, with 2,000 devices. Only `distant` passed, probably since there every answer is late enough for a hedge to win.
The former sequencer now comes last among the connected nodes. After a plain handover that costs nothing: the standby is as near to the new sequencer.
The ratios became 0.8 and 0.9, and the longest waits 117 and 53 ms instead of 537 and 196. That is one run each, on a shared machine whose normal p99 had risen from 14 and 10 ms to 73 and 24, which flatters the ratios.

## A ping before the hedge

To a device with one request, a node that is merely late is also silent. So once a group's answers take 30 ms, its devices send everything twice, outside the retry budget. That was suspected of prolonging the backlog after a node's return.
The commit "Ping a node whose answer is late before sending a second copy" pings at about half the hedge delay, so that a busy node gets four delays. The next commit takes it out again.

| `silent` at full size, two trials for each cluster | at the fault, ms | at the return, ms |
|---|---|---|
| Without; two more runs were void, as the host took three cores | 110, 149 | 858, 70 |
| With | 158, 136; 114, 120; 109, 83 | 293, 348; 877, 86; 117, 119 |

That shows no gain, and a return of 877 ms needed no duplicates from hedges at 30 ms. The ping also has a price: if a node freezes just after its pong, the hedge comes at about 105 ms, not 30.
Counting the copies that the busiest group orders would settle it better than timing does.

## A node that leaves

A client replaces a lost connection at a random moment in the next 20 s. In a rolling restart the next node stopped sooner than that,
and took the last connection of thousands of clients at once: 2,245 ms. Replacing connections sooner only moves the handshakes
into the failover. So a stopping node tells its clients, one every half millisecond, and serves them until they have
connected elsewhere and hung up. A stop takes 4.5 s at full size, and no longer than before without clients.

## Timers and cost

No request has a timer. A client has one alarm, which rings at most every 10 ms and reviews all that is
pending. Connections share their thread's buffer, and write once a turn.

Against a stub server on loopback, two clients on two I/O threads ran 4,000 sessions, each repeating
`complete` with `next` and receiving a 128-byte task. Five 2-second rounds after one to warm up gave
540,000 to 850,000 operations a second, at 2.3 to 3.7 µs of I/O-thread CPU each. The 32-core machine
was overloaded by other work (load average 69).
