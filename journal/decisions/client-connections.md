# Client connections: flow control and the way back for replies

Topic: Speed and overload

## The problem

A node serves tens of thousands of connections on a few event loops, while the replies are made on the
dispatchers' threads. The whole node has about 8 µs of CPU for an operation, and no client may make it
buffer without bound.

## Getting replies to their sockets

Measured with the real ports in front of a backend that answers from another thread: one event loop, one
native connection, windows of 500 `complete` requests with `next`, each answered with a 128-byte task.
The figure is the event loop's CPU for a request, with decoding, validation, encoding and system calls,
in four 2-second rounds after one to warm up. The options ran one after the other on a 32-core machine
that was overloaded by other work (load average up to 50), so the ratio says more than the figures.

| option | µs a request |
|---|---|
| One event-loop task and one write for each reply, as `writeAndFlush` from another thread does | 7.5 to 9.7 |
| Replies pushed on one stack for each loop; the first wakes it, and each socket is written once a batch | 2.6 to 3.1 |

The second is in use. Its profile is flat, with Protobuf Lite's table-driven codec the largest part.

HTTP has one request at a time on a connection, so each pays for its own read and write. Over 200
connections at about 30,000 requests a second, the same request cost 25 to 28 µs. An idle HTTP connection
took 2.1 KB of heap, measured over 15,000.

## Back-pressure

These were weighed by reasoning, not measured.

| option | why, or why not |
|---|---|
| Netty's decoders in the pipeline, and reading switched off when a connection is full | A decoder emits all that one read holds, up to thousands of small requests, which then need a queue and a bound of their own. With reading off it also asks for more by itself until it has a whole message. |
| The connection keeps the undecoded bytes, and decodes a request only when there is room for it | Chosen. There is one buffer to count against the node's allowance, and one class does it for both ports. HTTP is still parsed by Netty's decoder, which is called directly. |

Switching reading off would hide a client's departure from a waiting claim, but epoll reports the hang-up
anyway, and Netty then reads to the end and closes. A test pins that.

Waiting claims do not count as requests in flight. If they did, a connection full of them could not carry
the enqueue or the `abandon` that would end their wait.

## Decoding bombs

Two bytes of Protobuf make an object, so a 4 MiB frame could become two million tasks before validation
counted them. A frame that is large enough for that has its fields counted first. The JSON decoder stops at
the first element too many.
