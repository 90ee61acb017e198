# How soon an HTTP client should give up on a node

## The problem

The first recipe for plain HTTP clients waited a second for an answer, and sat out `Retry-After` on a 503.
The cluster replaces a silent sequencer in about a quarter of that, so the recipe was most of the wait.

## What was tried

`acceptance/waits.py` put all four clients through the same ten failures of each kind, on five nodes on
loopback. Other work kept the machine's load average between 22 and 52, on 32 cores. The figures are
the longest wait in a trial, in ms: the median and the worst.

| client | sequencer frozen | sequencer killed |
|---|---|---|
| Time out after 1 s, then 2 s | 1,036; 1,059 | 342; 488 |
| Time out after 100 ms, doubling each round | 329; 343 | 379; 562 |
| Keep the copy open and send another (the Python client) | 247; 292 | 359; 515 |
| The Java client | 238; 346 | 342; 487 |

The short timeout is the recipe now. It stays about 90 ms behind, since it closes a connection that
was about to be answered and can come round to the frozen node again. It also costs a little where the
node is killed, for the same reason. The Python client pays a thread for each request to avoid both.

A kill was expected to be the quicker case. On that busy machine it was not, and it held up all four
clients alike, so that time was the cluster's.

## Waiting claims

A waiting claim is never late, so no timeout shows that its node has gone silent. Cutting the wait into
short claims would make each idle robot write to the log again and again. Sending a copy to a new node
every second would cost a handshake each time. The Python client asks the same node for `/live` on a
second connection that it keeps, and moves the claim when that is late.

## Digits

`parse_float=Decimal` keeps `1.10`, but turns `1e-7` into `1E-7`, which the cluster counts as another payload,
and it raises on a huge exponent. Python's `int` raises beyond 4,300 digits. Either would let one task stop
every robot that claims it. A `float` that remembers its text has neither problem.
