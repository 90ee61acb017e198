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
