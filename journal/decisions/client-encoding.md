# Who encodes a client's requests

Topic: Speed and overload

## The problem

At saturation the machine looked full, but the nodes' threads all had time to spare. The kernel's statistics showed the
load's four I/O threads running or waiting for a core 95% of the time. A profile gave 45% of their work to Protobuf: each
request was sized for the limit's check, copied to give it an id, sized again and encoded. The lite runtime walks every
field of a message's schema for each of these.

## Options

| option | verdict |
|---|---|
| More I/O threads in the benchmark | It would hide the cost, and a user's one client has one thread. |
| Protobuf's full runtime | 4% in an [earlier trial](threads.md#small-gains-that-were-not-taken), and Android needs the lite one. |
| **Encode once, on the caller's thread** | Chosen (`Frame`). The I/O thread puts the id in front. Only a copy whose wait or predecessor differs is encoded again. |

`bench/compare` with 64 queues, in turn on an idle machine, for 6 s after 11: 453,000, 550,000 and 540,000 operations a second
before, and 537,000, 597,000 and 621,000 after. The price is a second copy of each request until it is first written.

The load still takes about a quarter of the CPU, most of it on its 16,384 virtual threads. Running it on
the Parallel collector changed nothing that showed: 564,000 and 624,000 against 513,000 and 627,000.

## When the nodes became cheap

With a rebuilt engine, the driver of `viewq bench` took a fifth of a saturated machine, at about 10 µs an operation. Its profile was flat and full of cache misses:
encoding 16%, the checker 24%, decoding 7%, the client's two maps 7%, and the collector 8%.

| change | gain by itself |
|---|---|
| The client writes a write's envelope itself, and leaves only the command to protobuf (`Frame.ofPlainWrite`) | Building and encoding a request fell from 1,700 and 1,780 ns to 810 and 1,090. Encoding's share of the driver fell from 16% to 8% |
| The alarm is set once for a review of the pending requests, which now takes one pass | Not measured alone. On an overloaded machine, setting it took 1.5% of the driver, and the other passes 4% |
| **Huge pages for the driver's heap** | From 9.9 and 11.4 µs an operation to 7.6 and 9.4, on two idle cores against one node |
| The Parallel collector as well | 7.4 against 7.6, in one run. Not taken, since its pauses count as waits |
| Huge pages for `bench/compare`, whose heap is ZGC's, as [a node gets them](huge-pages.md) | None: 12.5 and 14.1 µs against 12.7 and 14.7, on a busy machine, and less throughput. Under a third of the heap was mapped so. Not taken |

An encoder for each frequent verb was not built. It would save about 4% more, repeat the schema, and silently drop a field that it did not know.
The checker is unchanged. Its costliest step, at 5 to 7%, is forgetting a hold that ended 256 holds ago, whose objects have left the cache.

The largest gain was a flag, which no profile suggested: the time of a miss in the page tables shows as the time of whatever code had the miss.
