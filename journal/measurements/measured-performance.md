# Throughput, cost and disk, as measured before 0.2.0

These runs were made before the release of 0.2.0, and are kept as they were reported. [The manual](../../docs/reference/performance.md) has the present figures.

Waits through a failure are in [failover.md](../../docs/reference/failover.md). [`viewq bench`](../../docs/reference/bench.md) measures your own machines.
Figures that name no commit were measured at `6ff92d9` or before it, and so without [the cost of the later fixes](cost-of-the-fixes.md).

## Beside other queues

`bench/compare` starts a fresh cluster of five processes for each run, takes the systems in turn for three
rounds, and exits with 0 only if all four targets are met. It takes about half an hour, and needs
`nats-server` 2.11 or later, `rabbitmq-server` and `epmd` on the `PATH`.

A task is enqueued with an id and 128 bytes, claimed and completed, one operation a request. Each session has
one request in flight, and the sessions share 20 connections. Every claim is checked for a task that is
unknown or was claimed before.

| workload | load |
|---|---|
| 64 queues | 16,384 sessions, each repeating the cycle |
| one queue | The same, with the number of sessions that suits the system: 64, 512 or 4,096 |
| 30,000 a second | 64 queues with a backlog, and random arrivals. A claim is timed from when it was due |

| system | an answer means | settings |
|---|---|---|
| viewq | Synced on a majority, and deduplicated | The defaults, through the Java client |
| NATS JetStream | Written on a majority, but not synced | Work-queue streams with a 10-minute duplicate window, pull consumers, confirmed acks, 6 threads |
| NATS, syncing | Synced on a majority | The same, with `sync_interval: always` |
| RabbitMQ | Synced on a majority; acks are not confirmed, and not counted | Quorum queues, `basic.get`, 6 schedulers |
| JGroups | Ordered, in the memory of one node | A minimal queue on `SEQUENCER`. It is a ceiling, not a rival |

### Results

None of the four targets is met. These figures are from a KVM guest with 32 AMD EPYC cores, 125 GiB,
Linux 6.18 and one ext4 virtual disk, which the five servers and the load shared. The versions were JDK 25, NATS 2.15.1
with jnats 2.26.4, RabbitMQ 4.2.5 on Erlang 27.3.4 with amqp-client 5.38.0, and JGroups 5.5.7.

| target | viewq's median | the other's | viewq is better by |
|---|---|---|---|
| 5 times NATS's operations a second, 64 queues | 523,502 | 127,744 | 4.1 |
| 4 times NATS's operations a second, one queue | 161,186 | 47,345 | 3.4 |
| A quarter of NATS's server CPU-seconds per million, 64 queues | 40.9 | 147 | 3.6 |
| Half the best claim p99 of NATS, RabbitMQ and JGroups, ms | 14.3 | 12.1, JGroups | 0.85 |

Absolute figures vary with the host: on a quieter one, four runs of viewq on one queue gave 213,000 to 243,000.

The table is from one whole run of the command, at commit `ace2082`. Each system warmed up for 15 s and was measured for 10 s. A cell has a figure for each round.
*Stolen* is how long the guest's cores waited for a host that had other tenants. It was high in the third round, which slowed every system.

| workload | system | operations a second | server CPU-s per million | stolen, s |
|---|---|---|---|---|
| 64 queues | viewq | 552,791; 523,502; 372,216 | 39.3; 40.9; 55.3 | 0.9; 0.4; 31.6 |
| | NATS | 127,744; 140,502; 89,893 | 147; 143; 209 | 1.1; 0.2; 39.4 |
| | NATS, syncing | 38,316; 47,335; 29,030 | 384; 323; 503 | 1; 0.2; 40.4 |
| | RabbitMQ | 28,513; 28,564; 21,219 | 924; 930; 1,175 | 1.4; 0.3; 13.2 |
| | JGroups | 749,690; 1,031,989; 736,543 | 30; 21.4; 30.1 | 0.8; 0.3; 4.3 |
| one queue | viewq | 161,186; 223,846; 148,152 | 59.4; 41.6; 63.4 | 0.8; 0.1; 18.9 |
| | NATS | 47,345; 59,916; 38,024 | 283; 223; 347 | 0.9; 0.2; 27.9 |
| | NATS, syncing | 4,777; 6,428; 3,097 | 1,240; 908; 1,896 | 0.6; 0.2; 5.7 |
| | RabbitMQ | 8,743; 10,861; 7,475 | 1,479; 1,159; 1,686 | 0.7; 0.4; 18 |
| | JGroups | 539,121; 506,318; 476,464 | 25.3; 25.1; 26.7 | 0.6; 0.5; 13 |

| at 30,000 a second | operations a second | claim p50, ms | p99 | server CPU-s per million | stolen, s |
|---|---|---|---|---|---|
| viewq | 29,903; 29,904; 29,888 | 2.43; 2.49; 4.76 | 14.3; 8.27; 15.3 | 423; 418; 461 | 0.9; 1.7; 19.1 |
| NATS | 29,980; 29,902; 29,873 | 18.3; 16.6; 18.5 | 95.1; 116; 114 | 577; 556; 586 | 0.6; 30.2; 12.4 |
| NATS, syncing | 7,318; 8,480; 9,133 | 13,246; 12,935; 13,173 | 20,120; 19,595; 19,546 | 1,608; 1,510; 1,456 | 0.6; 145; 14.7 |
| RabbitMQ | 20,943; 12,175; 16,146 | 123; 1,878; 739 | 511; 3,252; 1,510 | 1,139; 1,794; 1,514 | 1; 98.8; 9.3 |
| JGroups | 29,903; 29,907; 29,907 | 0.8; 1.23; 1.01 | 5.36; 12.1; 35.2 | 626; 631; 647 | 0.6; 40; 7.6 |

Of the systems that sync as viewq does, NATS was the faster on 64 queues and RabbitMQ on one. viewq did 14 and 18 times their operations.
Neither kept up with 30,000 a second. NATS with syncing failed 8,066 requests in three runs. No other run had an error, and none had a wrong claim.

At saturation the cores are the limit. Half of a node's CPU goes to applying operations, a sixth to the store, and about a
tenth each to clients' connections and to ordering. The journal has what was tried for [throughput](../decisions/apply-path.md)
and for [the tail](../decisions/threads.md).

## Since the first version

`./viewq bench --warmup 12s` on the same kind of guest, at each commit in turn. Its load differs from the one above: 4,096 devices,
uneven zones, 200 bytes, locks and requeues. Every answer was right.

| commit | operations a second | server CPU-s per million | claim p99, ms |
|---|---|---|---|
| `ac18d3d`, the first version | 158,239; 185,902; 181,075 | 151; 134; 135 | 171; 136; 135 |
| `62f3919` | 342,605; 412,813; 417,207 | 60; 52; 52 | 26; 24; 24 |

By the medians, that is 2.3 times the operations, with 38% of the CPU for each.

## The state machine

`scripts/bench-apply` runs the dispatchers on one thread and a real store, with no network and no log. 4,096
devices enqueue 128 bytes, claim and complete, over a backlog of 10,000. One node answers them. A second then
replays what the first ordered, so all its CPU time is a follower's, compactions and the collector included.
Each is timed over the second half of the operations. `-Dlog=FILE` keeps what was ordered, so that a later build only follows it, and must reach the same digests.
With `-Drenewals=3`, a holder extends each lease three times, and requeues one task in four. With `-Dnext=true`, each completion claims the next task.

These are CPU microseconds an operation, as medians of three runs on a quiet machine with 32 AMD EPYC cores. Each has `-Drate=30000 -Dpayload=200`, and
`-Dbacklog=2000000 -Doperations=800000` unless it says otherwise.

| backlog | options | a follower, in all | the apply thread that answers |
|---|---|---|---|
| A warehouse's, of 10,000 | `-Dshape=warehouse -Dbacklog=10000 -Doperations=3000000` | 6.9 | 9.9 |
| A warehouse's, of 4 million | `-Dshape=warehouse -Dbacklog=4000000` | 12 | 15 |
| Plain | | 7.7 | 13 |
| A lock for each task | `-Dshape=locks` | 8.2 | 16 |
| All cancelled | `-Dshape=cancelled` | 4.7 | 6.8 |
| All delayed | `-Dshape=delayed` | 7.4 | 13 |
| In 100,000 queues | `-Dqueues=1563` | 26 | 28 |
| A priority for each task | `-Dshape=priorities` | 31 | 23 |
| 64 KiB payloads | `-Dpayload=65536 -Dbacklog=12800 -Doperations=40000` | 237 | 116 |

`-Dfinished=N` first makes a store with that many finished tasks, which `-Dkeep=DIR` keeps for later runs. `-Didle=SECONDS` then lets time pass, so that they expire.
With `-Dshape=warehouse -Dpayload=40 -Drate=30000`, 205 million finished tasks took 6.9 GB, and raised a follower's cost from 8 to 13 µs and from 94 to 137 bytes written.
The [journal](../decisions/second-day.md) has the runs.

## At a warehouse's rate

`./viewq bench --rate 30000`, with five nodes, 64 groups and the driver on one KVM guest with 32 AMD EPYC
cores, without TLS. One run each; every answer was right and no view changed.

| devices | claim p50, ms | p99 | p99.9 | cores a node |
|---|---|---|---|---|
| 4,096, through the Java client, after 12 s of warm-up | 2.5 | 10.5 | 17 | 2.3 |
| 16,000, each with an HTTP connection, after 12 s | 2.6 | 137 | 155 | 2.4 |
| The same, after 40 s | 2.2 | 34 | 72 | 2.4 |

The targets for HTTP, a p99 of 5 ms and 1.5 cores, are not met. At this rate batches are small, so most of the CPU goes
to [system calls and wake-ups](../decisions/threads.md): ten times as much an operation as at saturation.

## A deep backlog

Five virtual machines with 8 AMD EPYC cores and 32 GiB served the [warehouse load](../../docs/reference/bench.md#the-warehouse-load) from four more, with 40,000 devices, 30,000 operations a second and
40-byte payloads. Round trips were 3 to 5 ms. With the deep backlog, the operating system could cache only 1 GiB of its 15. A cell has a figure for each of three minutes, and every answer was right.

| measure | 10,000 tasks | 200 million |
|---|---|---|
| Cores a node | 2.8; 2.9; 2.9 | 3.6; 3.6; 3.6 |
| MB a second that a node writes | 19; 19; 17 | 19; 20; 19 |
| Claim p50, ms | 12; 14; 14 | 25; 20; 20 |
| Claim p99, ms | 44; 41; 48 | 381; 226; 419 |

| with 200 million tasks | measured |
|---|---|
| The store | 76 bytes a task |
| Resident memory on a machine of 4 GiB | 1.5 GiB. That node took 5.1 cores, and its busiest groups fell behind by seconds |
| Until a killed node is ready, under that load | 12 to 20 s, and once 109 s |
| [Converting the store of 0.1.0](../../docs/operating/upgrading.md#from-030-or-earlier), on eight busy cores | 36 minutes |

The longest waits are in the busiest zones, since one thread applies each group. The [journal](deep-backlog.md) has the runs, how they fell short of the full load, and the figures of 0.1.0.

## Other verbs and shapes

`bench/wide` starts five nodes and builds each shape in a zone. One device then goes through every verb and read,
one request at a time, by the Java client, HTTP and the command line. Meanwhile a bystander writes to other groups.
It exits with 0 only if every answer was right and no view changed. `--secure` adds TLS and tokens.

These are medians in milliseconds, as Java client / HTTP, from one run of `--rounds 20 --tasks 3000000`. The nodes and the
clients shared 7 cores of a busy AMD EPYC machine. The shapes run in this order, so later ones have better
compiled code. HTTP goes to each node in turn, and includes the time of the JDK's own client.

| shape | enqueue | claim | list tasks | from an enqueue to a waiting claim's answer | bystander's longest |
|---|---|---|---|---|---|
| One device on an idle cluster | 2.4 / 6.1 | 2.2 / 5.4 | 0.9 / 4.0 | 5.5 / 12 | |
| The same with TLS | 3.2 / 7.7 | 2.9 / 6.1 | | 6.1 / 14 | |
| 64 KiB payloads | 4.1 / 9.0 | 2.8 / 6.5 | 1.4 / 4.7 | 8.1 / 14 | 9 |
| 256 KiB payloads | 8.4 / 15 | 3.7 / 10 | 1.9 / 8.2 | 13 / 24 | 13 |
| The same with TLS | 9.9 / 15 | 4.2 / 11 | | 14 / 24 | 16 |
| 1,000 tasks a request | 30 / 18 | 16 / 10 | 2.1 / 5.5 | 12 / 9.1 | 37 |
| 100,000 queues | 2.2 / 4.3 | 2.0 / 4.1 | 1.3 / 3.3 | 3.7 / 9.9 | 66 |
| A million priorities | 1.5 / 4.4 | 1.8 / 4.2 | 3.1 / 6.8 | 3.6 / 10 | 61 |
| A million delayed at the head | 2.4 / 3.8 | 2.2 / 3.2 | 0.9 / 2.4 | 5.3 / 8.3 | 54 |
| A million cancelled at the head | 1.8 / 3.8 | 1.5 / 3.3 | 0.7 / 2.5 | 2.9 / 6.6 | 54 |
| 100,000 behind one lock | 1.2 / 3.4 | 1.4 / 3.0 | 2.0 / 3.6 | 3.0 / 7.3 | 35 |
| 30,000 waiting claims | 1.0 / 2.8 | 1.1 / 2.9 | 0.6 / 2.3 | 2.7 / 8.3 | 126 |
| The device holds 1,000 | 1.4 / 3.8 | 1.5 / 3.3 | 0.8 / 2.8 | 3.3 / 11 | 14 |

The bystander's time includes the building of the shape. Waking one of the 30,000 took 2.9 ms, and 203 at worst; waking
them all took 0.9 s. A million tasks with scattered priorities took 26 s to enqueue, against 6 s in order.

A command of the command line spends its time in starting the JVM: 0.7 to 1.0 s, or 0.4 to 0.6 s after
[`viewq warm-up`](../../docs/reference/cli.md). With the cache and TLS it is 0.6 to 0.9 s.

## Bulk load

Five nodes and the loader shared 32 AMD EPYC cores of a KVM guest, and its one disk. A cell has a figure for each run. The nodes had just
started, and the slowest claims come in the first seconds, before their code is compiled. These builds [paused](../../docs/internals/architecture.md#bulk-loads)
at a lag of 10 ms, or 25 ms for HTTP, where today's does at 20.

| load | tasks | tasks a second | p99 of bystanders' claims, ms |
|---|---|---|---|
| Java client | 12 million | 352,000; 308,000 | 51; 40 |
| HTTP | 8 million | 297,000 | 41 |
| `viewq import` | 8 million | 232,000 | Not measured; the longest was 658 |

The first two rows are from `viewq bench --load warehouse --payload 40 --devices 5000 --backlog TASKS`, the second with `--http`. The last is from
`bench/wide --shapes --loads import --tasks 8000000`, which has 200 bytes of random text in each task, and counts starting the import and checking the file.

One zone loads far more slowly than many. On the [five machines above](#a-deep-backlog), three busy zones that shared a node took 13,000 tasks a second each.

## Disk

The store's files just after `scripts/bench-apply -Dbacklog=3000000 -Dpayload=200 -Doperations=20000` has loaded its tasks, whose payloads
are random Base64 text. Runs compress that by a quarter, and rows do not.

| tasks | options | bytes each |
|---|---|---|
| With ids of 15 bytes | | 167 |
| With UUIDs | `-Dids=random` | 196 |
| With a UUID and a lock of 19 bytes each | `-Dids=random -Dshape=locks` | 228 |
| With UUIDs, and delayed, so in rows and two indexes | `-Dids=random -Dshape=delayed` | 304 |
