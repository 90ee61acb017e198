# What a request costs over HTTP

Topic: Speed and overload

## The problem

The target for 40,000 HTTP devices at 30,000 operations a second is a p99 of 5 ms and 1.5 cores a node. The first figures,
with 16,000 connections and no TLS, were 34 ms and 2.4 cores.

## Where it goes

`./viewq bench --scenario http` on 24 cores gave a p99 of 16 ms and 2.5 cores. A node's apply threads took 0.76, its
ordering thread 0.69, its two client threads 0.65, its log 0.16 and its collector 0.06. A node with no clients at all
still took 1.3 cores as a replica and sequencer, so no HTTP server could meet the target by itself.

The client threads so spend 108 µs on a request, which costs 25 µs [in a tight loop](client-connections.md). They
wake 4,000 times a second for 6,000 requests, and each finds its connection cold. The profile is flat:

| part of the client threads' time | % |
|---|---|
| `send`, which on loopback includes the delivery | 20 |
| `epoll_wait` and `recv` | 13 |
| TLS | 12 |
| Validating and handing over | 10 |
| Parsing HTTP | 9 |
| Reading JSON and routing | 9 |
| Writing the response | 8 |
| Hashing the token | 3 |

A request allocates 10 KB there: a quarter in Netty's decoder, a third in JSON, and 15% for the token. A node collects
every 8 s, for half a second and without stopping.

## What was done, and not

| option | outcome |
|---|---|
| Sweep only connections that have a deadline, not all 4,000 of a loop every 2 s | Done |
| One buffer for a response, and one digest for a thread | Done; under 5% by the profile |
| A parser and a JSON writer of our own | Not built. With no cost at all they would save 0.17 cores of the 1.0 that is missing, and HTTP's framing is where parsers have their holes |

## JSON straight into a frame

Once writes were [checked from their frames](checking-frames.md), HTTP built protobuf's objects only to encode them again, which took 5% of the client threads on the warehouse load.
Now `Commands` writes each member into the frame as it reads it. The check takes fields in any order, so the JSON's order does not matter.
Reading the body, encoding and checking fell from 16% of those threads to 11%, in one profile each of a node with TLS.

Still flat are `send` with 27%, TLS 11%, Netty's decoder 9%, the response 7%, and the token's hash 3%.
A response's JSON is made from the reply's objects, which are parsed from the stored result for 3.5%. Writing it straight from those bytes would describe a claimed task a second time, so it was not built.

To save time, 0.4.0 and the new build once ran the warehouse load over HTTP at the same moment, on 16 cores each. That overloaded the machine: median claims took 50 to 180 ms.
The nodes took 348 µs an operation in both of 0.4.0's runs, and 314 and 324 in the new build's, whose client threads took no less than before. So it says little, except that the gain under such contention is small.

## How much is HTTP's own

The aim for 0.5.0 was 0.6 of 0.4.0's CPU. With `./viewq bench --load warehouse --http --devices 10000 --backlog 300000 --rate 30000`, five nodes took 482 µs an operation in 0.4.0, and 442 with the new engine: **0.92**.
That is one pair, on 32 cores of which the host took about two. A node's apply threads fell from 1.01 to 0.81 cores. Its ordering thread stayed at 0.75, and its client threads at 0.67.

In a profile of five nodes on a busy machine, with paced reading of sockets, the client threads had 28% of all CPU. The floors are estimates.

| part | % of those threads | % of all | floor, % of all |
|---|---|---|---|
| `send`, `recv` and `epoll_wait` | 32 | 9 | 8: two calls a request |
| Sleeping, and waking other threads | 17 | 4.7 | |
| TLS | 9 | 2.5 | 1.5 |
| Checking the write, and handing it over | 7 | 1.9 | The native port pays this too |
| Result to JSON, and the response's head | 9.5 | 2.6 | 1 |
| JSON to command | 5.5 | 1.5 | 0.7 |
| Routing, headers and the token | 5 | 1.4 | 0.5 |
| Decoding HTTP | 4.3 | 1.2 | 0.5 |

The last four rows are HTTP's own, and come to under 7% of a node. At no cost at all they would take 0.92 to 0.86, and at their floors to 0.88, for a parser and a second description of each reply. None was built.
The aim needs 150 µs less, which is more than the client threads take in all. It can come only with cheaper ordering, applying and system calls.
