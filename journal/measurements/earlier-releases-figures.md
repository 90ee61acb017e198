# The figures of releases 0.1.0 and 0.2.0

These figures are of release 0.2.0 unless they say otherwise. Five nodes and the load generator shared one otherwise idle machine with
32 cores. Every operation was synced on a majority and deduplicated, and every answer was checked. A cell lists each of three runs.
Figures vary with the host, so [measure your own machines](../../docs/reference/bench.md). Waits through a failure are in [Failover](../../docs/reference/failover.md).

## At a warehouse's rate

This is the [warehouse load](../../docs/reference/bench.md#the-warehouse-load): 40,000 devices with TLS, 30,000 operations a second, and 10 million tasks.

```sh
./viewq bench --load warehouse --rate 30000 --backlog 10000000 --payload 40
```

| measure | runs |
|---|---|
| A claim's wait at the median, ms | 3.6; 3.5; 3.4 |
| At the 99th percentile, ms | 17; 13; 16 |
| CPU-microseconds an operation, over all five nodes | 538; 524; 526 |
| The largest node's memory, GiB | 4.5; 4.5; 4.5 |
| Loading the backlog, thousands of tasks a second | 283; 328; 296 |

That CPU is about 3.2 cores a node. An operation costs far more at this rate than at saturation, because batches are small and most of the time goes to
[system calls and wake-ups](../decisions/threads.md).

## At saturation

`./viewq bench --warmup 12s` has 4,096 devices in uneven zones, with locks, requeues and payloads of 200 bytes. It served 215,000, 318,000 and
323,000 operations a second.

## Beside other queues

Aeron Cluster also answers only what is synced on a majority. Its queue here was a minimal one in memory, with no store, leases or priorities, so it shows the
ceiling for a durable replicated state machine on the JVM. Each task was enqueued with 128 bytes, claimed and completed, one operation a request, over a small
backlog and without TLS. The host was noisy in the first round.

| measure | viewq | Aeron Cluster |
|---|---|---|
| Thousands of operations a second, on 64 queues | 438; 396; 382 | 479; 1,274; 1,092 |
| The same, on one queue | 216; 209; 207 | 415; 931; 467 |
| The servers' cores at 30,000 a second | 10.1; 10.8; 10.5 | 3.1; 3.0; 3.0 |
| A claim's wait there at the median, ms | 1.9; 2.2; 2.1 | 3.2; 2.9; 2.8 |
| At the 99th percentile, ms | 6.2; 7.6; 8.6 | 6.5; 4.0; 4.0 |

[`bench/compare`](../../docs/reference/bench.md#other-benchmarks) runs this workload on Aeron, NATS JetStream, RabbitMQ and JGroups. Its
[last results](measured-performance.md#beside-other-queues) are from a faster build before 0.2.0.

## A deep backlog

The warehouse load ran with 200 million tasks on five virtual machines with 8 AMD EPYC cores and 32 GiB, whose operating system could cache only 1 GiB of the store.
Round trips took 3 to 5 ms. This run predates 0.2.0. A cell lists each of three minutes.

| measure | 10,000 tasks | 200 million |
|---|---|---|
| Cores a node | 2.8; 2.9; 2.9 | 3.6; 3.6; 3.6 |
| MB a second that a node writes | 19; 19; 17 | 19; 20; 19 |
| A claim's wait at the median, ms | 12; 14; 14 | 25; 20; 20 |
| At the 99th percentile, ms | 44; 41; 48 | 381; 226; 419 |

The longest waits are in the busiest zones, since one thread applies each group and waits for the disk. For the same reason one zone loads far more
slowly than many: about 13,000 tasks a second in this run. A killed node was ready again in 12 to 20 s, and once in 109 s. The [journal](deep-backlog.md) has the details.

## Failovers on five machines

This run is of release 0.1.0, and has not been repeated since the store was redesigned. Five servers with 8 cores and 32 GiB served the same load from
[five more machines](../../docs/reference/bench.md#on-several-machines). Every 50 s the busiest sequencer's machine was cut off for 10 s. The hosts were noisy, with round trips of 3 to 8 ms.

| tasks | cores of each load machine | trials | longest wait, ms: median | worst |
|---|---|---|---|---|
| 10,000 | 8 | 7 | 328 | 451 |
| 200 million | 8 | 12 | 562 | 1,757 |
| 200 million | 4 | 20 | 1,437 | 3,962 |

In the last two rows the new views were always in place within 0.42 s, and the rest of the wait came afterwards.
When all five servers lost power at peak with 2 million tasks, and were started 3 s later, service was back after 12 s. The longest wait was 27 s, and nothing was lost.
