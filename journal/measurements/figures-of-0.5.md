# The figures of release 0.5.0

Five nodes and the load shared a virtual AMD EPYC with 32 cores, 128 GiB and one disk, made anew for each of four batches. `0be1e756` is release 0.4.0.
A cell has every run or trial, in order. Every answer was right unless a row says otherwise. "Stolen" is the CPU-seconds for which a run waited for the host.

The plan was three runs of every row, in turn with 0.4.0. The machine was free for 90 minutes, and a failover's trial takes one. So most faults have one or two trials, and few ran beside 0.4.0.

## Speed

At `797bfcbb`, in turn with 0.4.0, each under its own driver, with at most 4 s stolen in a turn of 155 s. The commands are [the manual's](../../docs/reference/performance.md). A ratio is of the medians.

| | target | 0.4.0 | 0.5.0 | ratio |
|---|---|---|---|---|
| Saturation, thousands of operations a second | 1.5 | 299; 290; 283 | 470; 457; 462 | 1.59 |
| CPU-µs an operation | 0.5 | 74.8; 77.2; 75.6 | 45.0; 46.2; 45.7 | 0.60: **missed** |
| A claim's p99, ms | | 31; 32; 40 | 20; 22; 21 | 0.65 |
| One zone, thousands a second | 2 | 145; 143; 155 | 226; 246; 262 | 1.69: **missed** |
| CPU-µs an operation | | 66.3; 68.6; 62.8 | 40.5; 38.8; 36.9 | 0.59 |
| A claim's p99, ms | | 89; 84; 75 | 59; 57; 51 | 0.68 |
| The warehouse load, CPU-µs an operation | 0.55 | 383; 376; 378 | 370; 334; 328 | 0.88: **missed** |
| A claim's p50, ms | 1 | 4.46; 4.43; 4.40 | 4.31; 4.06; 4.03 | 0.92 |
| Its p99 | 1 | 8.68; 8.54; 8.79 | 9.40; 8.05; 7.75 | 0.93 |
| Its p99.9 | | 11.7; 11.4; 11.8 | 35.7; 20.3; 12.2 | **1.74: slower**, and not traced |
| The largest node, MiB | | 1,929; 1,721; 1,794 | 1,753; 1,909; 1,868 | 1.04 |

With `--devices 16384`, 0.4.0 did 296,000 a second at 79.8 µs, and 0.5.0 did 503,000 at 44.3. That is 1.70 against a target of 2, from one run each, **in different batches**.

### Beside other queues

`bench/compare --workloads MANY_QUEUES,ONE_QUEUE --rounds 1`, at `797bfcbb`, three times in turn. 0.4.0's nodes ran under the same driver and client, with `--launcher`.
Warm-up and measurement took 14 and 4 s for viewq, 6 and 4 for Aeron, and 3 and 3 for the others, which is short. No run had an error or a wrong claim, or more than 8.2 s stolen.

| | thousands a second, 64 queues | CPU-µs | one queue | CPU-µs |
|---|---|---|---|---|
| 0.4.0 | 355; 362; 369 | 63.6; 62.2; 62.4 | 157; 161; 150 | 63.4; 59.2; 62.9 |
| 0.5.0 | 529; 527; 552 | 37.2; 37.3; 36.6 | 247; 245; 270 | 37.2; 36.9; 33.4 |
| Their ratio, and its target | 1.46 of 2.5: **missed** | 0.60 | 1.57 of 3: **missed** | 0.59 |
| `aeron_lean` | 1,152; 1,146; 1,156 | 5.5; 5.5; 5.4 | 1,017; 1,029; 1,026 | 5.3; 5.2; 5.1 |
| NATS 2.15.1, not syncing | 130; 135; 142 | 143; 139; 136 | 58; 62; 63 | 220; 214; 213 |
| RabbitMQ 4.2.5 | 22.4; 29.0; 26.0 | 1,059; 874; 932 | 9.9; 10.8; 10.2 | 1,146; 1,053; 1,108 |

### Every verb

`bench/wide --scale 0.1 --rounds 8 --doors java,http --loads java --tasks 1500000 --launcher BUILD/viewq`, at `797bfcbb`. It ran **once** with each build's nodes, at a tenth of its size. Both had the new client, so its gains do not show.

| | target | 0.4.0 | 0.5.0 | times as fast |
|---|---|---|---|---|
| Loading, thousands of tasks a second | 1.5 | 511 | 509 | 1.0: **missed** |
| A recall of 5,000, ms | 1.5, for 50,000 | 62 | 42 | 1.48 |
| An update of 5,000, ms | | 91 | 57 | 1.6 |
| 51,200 events of a zone; of all zones; over HTTP, ms | 1.5 | 314; 190; 394 | 315; 162; 405 | 1.0; 1.2; 1.0: **missed** |
| The nodes' CPU-ms meanwhile | | 520; 460; 730 | **800; 490; 1,830** | |

Over all 11 shapes, the geometric mean of the verbs' median waits was **1.04 times 0.4.0's**, in Java and over HTTP alike. Shapes ranged from 0.92 to 1.16, and verbs from 0.92 for `cancel` to 1.19 for waking one idle claim.
That wake-up was slower in [an earlier pair](every-verb-beside-0.4.md) too. One short pair cannot tell the rest from noise, so "nothing is slower" is **not shown**.

### A follower

`scripts/bench-apply`, as CPU-µs an operation in all, with the apply thread's in brackets. The target is 0.5 of the time and under 900 bytes. **The time is missed, and so are the bytes on the warehouse's shape.**

| | 0.4.0 | 0.5.0 | bytes allocated, 0.4.0 and 0.5.0 |
|---|---|---|---|
| Side by side at `c2b6c4bb`, beside three small clusters: `-Doperations=6000000` | 4.7 (3.5) | 3.9 (2.9) | 2,197; 907 |
| `-Dshape=warehouse -Doperations=2000000` | 10.9 (7.7) | 9.3 (6.2) | 2,990; 1,423 |
| In turn, an earlier build on two reserved cores of a very busy machine: `-Doperations=4000000` | 7.3 (5.8); 8.7 (6.8); 9.2 (7.6) | 4.7 (3.8); 8.1 (6.9); 7.5 (6.3) | 2,164; 898 |
| The warehouse's shape | 16.3 (12.1); 15.1 (10.8); 16.3 (12.0) | 14.2 (9.7); 15.2 (9.6); 13.3 (8.7) | 2,993; 1,417 |

A time limit ended the first two rows after one run of three.

## Faults

The longest wait, in ms, by [the manual's method](../../docs/reference/failover.md#on-one-machine). A is `f620e6b6` and B is `c2b6c4bb`. Figures of 0.4.0 in brackets are from earlier runs, some of 0.3.0, and **not in turn**.

| scenario | target | 0.4.0 | 0.5.0 | build | stolen |
|---|---|---|---|---|---|
| `silent`, 10 million tasks | median 60, worst 150 | (74 and 230, with a million) | **774**; 90; 112; 76; 68: **missed** | B | 6 |
| `killed`, on the same data | The same | (92 and 408) | **767**; 81; 64; 127: **missed** | B | 3 |
| `silent`, a million, 22 s of warm-up, no cache of classes, in turn | The same | 98 | 129 | `797bfcbb` | 1 |
| `rolling-restart`, five restarts a trial | 150 | (77 to 745) | **1,491**; 115 | A; B | 521; 7 |
| `slow-link` | 250 | (3,600) | **500**; 244 | A | 13 |
| `lossy` | 250 | (1,800) | 173; 133 | A | 16 |
| `slow-cpu` | 250 | | 105 | A | 2 |
| `slow-disk` | 250 | (950) | 86; **3,170** | A | 9 |
| `thin-links`, one batch at a time | 300, no refusal | 10,183, and 1,611 errors | 76; 54; 63, and no error | B | 9 |
| Two at a time | 300 | 33,407, 15,372 errors and 215 takeovers | 112; 127; 115, and **2 errors each** | B | 9 |
| `silent-python`: the client | 250 | (363) | 215; 240 | A | 32 |
| The HTTP recipe | 400 | (1,229) | 257; 187 | A | 32 |
| `stampede-standby` | 450 | | **539; 492** | A | 12 |
| `stampede-one-node` | 1,300 | (2,100) | **1,708** | A | 6 |
| `flush-backlog`: the last answer | 300 | (800) | **414** | A | 2 |
| `all-restart` | 10,000 | (27,000, on five machines) | **15,619** | A | 5 |
| `power-cut` | 15,000 | (46,000, on five machines) | **16,492** | B | 1 |

- **The first trials of `silent` and `killed` are worse than any known of 0.4.0, and were not traced.** The warm-up was cut to 15 s to save time, and clients spread their first dials over about 20 s, which may be the cause. The third row did not repeat it, but differs in three ways.
  The last trial of `silent` hit 5,800 connections, and the others about 9,600. Those of `killed` hit about 7,800.
- The first `rolling-restart` was the first run on its machine, and the host withheld 2.7 cores. Later batches touched the machine's memory first.
- [The likely cause of `slow-disk`'s second trial](../decisions/judging-paths.md#seconds-behind-a-slow-disk) is shown only in the simulator. After 5 s it still had a wait of 2,128 ms.
- A group changed its sequencer up to three times in `slow-link` and in `lossy`, where the bench allows two for `lossy`. No trial of 0.5.0 removed a healthy member.
- The other devices' p99 was 305 and 319 ms in `stampede-standby`, and 49 without standbys.
- `thin-links` ran 0.4.0's nodes under the new bench and client. A time limit ended that run in its second trial, before the final check. Both builds, `standby-loss` and `bench-apply` shared the machine.
- `steady-apart --devices 1000 --rate 500 --duration 6m` shared the machine with `slow-link`, `lossy` and `slow-cpu`. It had no takeover and no view change, with a p99 of 49 ms and a longest wait of 168.
- A robot's restart is [measured elsewhere](../decisions/resuming-at-once.md).

## A standby

At `c2b6c4bb`, with 90 ms, 20 Mbit/s and 1% loss, at 5,000 operations a second. 0.4.0 has no standbys.

```sh
./viewq bench --scenario standby --servers 3 --trials 3 --duration 6s --warmup 25s --backlog 10000
./viewq bench --scenario standby-loss --servers 3 --warmup 15s --backlog 1000000
```

| | target | 0.5.0 |
|---|---|---|
| The lag's p99, ms | 1,000 | 548; 682; 620 |
| A claim's p99 without a standby, ms | | 4.63; 4.02; 5.92; 4.99 |
| Beside a current one | 1.1 times | 5.34; 5.37; 4.67: 1.11, **just missed** |
| A stalled one | The same | 4.21; 4.22; 3.89 |
| A full one | The same | 4.42; 4.15; 4.83 |
| During the first copy | The same | 6.08: 1.26, **missed** |
| While it catches up | The same | 7.09; 6.43; 5.89: 1.34, **missed** |
| From `promote` until every zone is read, s | 30 | 11.8 |
| Work that is missing, ms | 2,000 | 148 |
| A switch's longest wait, away and home, ms | 1,500 | **2,116** and 1,264, [at `92fca44d`](measured-standby.md#a-switch), and not repeated |

## Not measured

- The warehouse load over HTTP on a quiet machine. In one run each, while the host withheld 3 to 5 cores, an operation took 550 CPU-µs on 0.4.0 and 489 at `a7aee51b`. The older build lost more to the host.
- 40 million tasks with a cold page cache. One run of each build timed out after 260 s, still loading, while the host withheld 11 to 16 cores.
- A recall of 50,000, `bench/wide`'s imports and command line, and `bench/compare` at a fixed rate.
- Twenty trials of any fault, a rolling upgrade on a quiet machine, and the other devices' waits in `flush-backlog`.
- Twenty minutes without a fault, at peak load or at saturation.
