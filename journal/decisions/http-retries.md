# How soon an HTTP client should give up on a node

Topic: Replication and failover

## The problem

The first recipe for plain HTTP clients waited a second for an answer, and sat out `Retry-After` on a 503.
The cluster replaces a silent sequencer in about a quarter of that, so the recipe was most of the wait.

## What was tried

`acceptance/waits.py` put all four clients through the same ten failures of each kind, on five nodes on
loopback. It ran twice, the second time with quicker detection of a crash. Other work kept the load average
of the 32-core machine at 22 to 52 in the first run, and 50 to 66 in the second. The figures are the longest
wait in a trial, in ms: the median and the worst.

| client | frozen, first run | second | killed, first run | second |
|---|---|---|---|---|
| Time out after 1 s, then 2 s | 1,036; 1,059 | 1,065; 1,193 | 342; 488 | 305; 433 |
| Time out after 100 ms, doubling each round | 329; 343 | 357; 675 | 379; 562 | 243; 514 |
| Keep the copy open and send another (the Python client) | 247; 292 | 306; 568 | 359; 515 | 228; 430 |
| The Java client | 238; 346 | 282; 450 | 342; 487 | 215; 478 |

The short timeout is the recipe now. It stays under 100 ms behind the Java client at the median, since it
closes a connection that was about to be answered and can come round to the frozen node again. The Python
client pays a thread for each request to avoid both.

A kill was expected to be far quicker than a freeze. On that busy machine it held up all four clients
much alike, so that time was the cluster's.

A third run, on eight cores that other work kept very busy, gave the recipe a median of 486 ms and the Java client 619 when
the sequencer was frozen, and 174 and 180 ms when it was killed. Their worst were 1,493 and 1,005 ms, and 576 and 465.

With at most three copies open, the client at first closed the oldest. Then a transfer that needed longer
than three hedge delays, such as 4 MiB over weak Wi-Fi, could never have finished. Now the oldest stays.

## Waiting claims

A waiting claim is never late, so no timeout shows that its node has gone silent. Cutting the wait into
short claims would make each idle robot write to the log again and again. Sending a copy to a new node
every second would cost a handshake each time. The Python client asks the same node for `/live` on a
second connection that it keeps, and moves the claim when that is late.

## Digits

`parse_float=Decimal` keeps `1.10`, but turns `1e-7` into `1E-7`, which the cluster counts as another payload,
and it raises on a huge exponent. Python's `int` raises beyond 4,300 digits. Either would let one task stop
every robot that claims it. A `float` that remembers its text has neither problem.
