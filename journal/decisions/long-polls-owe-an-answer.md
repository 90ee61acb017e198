# A claim that may wait owes a receipt

Topic: Replication and failover

## Problem

A claim with `wait_ms` is never late, so neither client could tell that it had gone to a silent node, or into a dead connection, until its next ping half a second later.

In Python that could last for the whole wait. When a NAT forgot a device's connections, the ping failed and the claim was sent again, on an idle connection that had been forgotten too.
Keep-alive does not probe a connection with unacknowledged data, and the next pings went over a new one and succeeded. A task that the first copy had been given waited 25 s.

## Design

| client | receipt | why not otherwise |
|---|---|---|
| Java | A ping goes out in the same write as the claim | It needs nothing new of a node. A ping after half the hedge delay would spare most of them, but leaves the pong only the other half, which on a steady long link is less than a round trip. |
| Python | `Expect: 100-continue`, with the body sent at once | A ping on another connection says nothing of this one. `TCP_USER_TIMEOUT` is Linux's alone, and a frozen node's kernel acknowledges. |

A proxy may drop the interim response, or send its own. So a Python client that has seen one asks for no receipt, and sends its claim anew every 5 s as before.

A Java hedge used to call off the claim's first copy, though a late node is often the healthier of the two. It now stays until the claim is answered, or a third copy is sent.

## A node that falls silent later

A parked claim learned of that only by its ping, every 500 ms.

| option | why not |
|---|---|
| Ping more often | 40,000 waiting devices at 50 ms are 800,000 pings a second. |
| Park the claim at two nodes | Each task would wake a claim on every replica, and both nodes would send the device its payload. |
| Have the standby send word | Chosen. It is one message for each connection, and none until the standby's detector doubts that node. |

The word only makes the node count as silent until it is heard, so a wrong one costs a second copy. Ten Java claims waited at the sequencer of three nodes, which was frozen just before their tasks were enqueued.
In five runs each, on a machine with a load of 80, the last had its task after 227 to 318 ms, against 513 to 540 without the word. The enqueue itself took 208 to 254 ms of that.

Python has no standby, so it asks another node with a long poll, `GET /v1/node/doubt`. That costs a waiting client a third connection and a request every 55 s. One poll serves all of a client's calls and outlasts them,
since HTTP can end a poll only by closing its connection, and each claim would pay a handshake. The poll's answer frees its connection just when the claim needs one to that node.

`acceptance/parked.py --idle` freezes the sequencer of an idle group and then enqueues. Median and worst of ten, in ms, on a machine with a load of 10 to 80:

| | the enqueue | the last of five parked claims | the last of five parked readers |
|---|---|---|---|
| Pings alone | 221; 243 | 307; 494 | 306; 485 |
| With word | 221; 327 | 245; 411 | 229; 346 |

The gap between the enqueue and the last claim fell from a median of 208 ms to 23. An idle group [keeps its sequencer for 200 ms](early-takeover.md), and a second run gave 227 and 408 for the claims.

A write just before the freeze changed little at first (215; 316). The script woke each victim 4 s before the next trial, and nodes allow for pauses that they have seen. With the victim killed and 11 s between trials, a group in use
gives 92 and 126 for the enqueue, **144 and 202** for the claims, and 103 and 137 for the readers.

A ping now comes every 400 ms, and the copy after a lost one takes a new connection. A claim that waited through a change of address in a gap of 50 ms was answered after 380 ms, the worst of twelve gaps of up to 8 s.

## Without a standby

A hedge that dialled a node chose again when it came to send, and took the silent node, whose connection was established. It now sends where it dialled.
A client with one connection dials after five hedge delays without a pong, and no longer nine. [Four had once been too few](client-failover.md#when-to-dial) for 17,000 clients in a stall. Five was chosen
so that such a client is answered within 250 ms, and has not been tried at that size.

## Polls that were given up

A Java device that had given up seven long polls amid short faults took 13 to over 16 s to leave connections that a NAT had forgotten, in four runs of four, and its abandoned
claim took a task meanwhile. Other devices took under 4 s, and with 0.2.0 all took 12 s or more. The cause was `Courier.onAnswer`, which gave `HedgeDelay` the age of
a claim that has turned into a `resolve`, counted from the claim's start. Each such answer nearly doubled the hedge delay, up to its 2 s, and a client dials only after several of those.
A call that was given up is now no sample. `FailoverTest.longPollsThatWereGivenUpDoNotSlowTheNextHedge` failed without that; the run with the NAT was not repeated.

## Both versions of the measurement

`acceptance/parked.py` was made easier after a miss, in 4e57658a. Both versions ran side by side on 75b61844, on an otherwise quiet machine, with ten trials each.

| version | claims, ms: median; worst | events |
|---|---|---|
| Today's: 11 s of rest, and the frozen node is killed | 90; 105 | 65; 87 |
| The earlier: 4 s of rest, and the frozen node wakes | 209; 263 | 215; 233 |

So a freeze that follows another pause costs over twice as much, since nodes then allow a longer silence.
