# The figures of release 0.3.0

Five nodes and the load shared a quiet machine of 32 cores: a virtual AMD EPYC with 128 GiB and Linux 6.18, made anew for each batch of runs.
"Stolen" is the CPU-seconds for which a run waited for the host. Every answer was right unless a row says otherwise.
The plan was three runs of each comparison and ten trials of each scenario. Time allowed fewer, so a difference of a tenth shows little.
`8c1aaba7` is release 0.2.0, and `ac18d3d` the first version. Each build ran its own load generator.

## The warehouse load

`./viewq bench --load warehouse --backlog 1000000 --payload 40 --rate 30000 --warmup 27s --duration 10s`, in the order run.

| build | client | CPU µs an operation | claim p50; p99, ms | MiB | stolen |
|---|---|---|---|---|---|
| `8c1aaba7` | Java | 516.8 | 3.63; 11.12 | 4,082 | 12 |
| `3acfdda6` | Java | 380.5 | 4.59; 8.83 | 1,711 | 11 |
| `8c1aaba7` | HTTP | 604.2 | 5.03; 11.83 | 4,077 | 9 |
| `3acfdda6` | HTTP | 455.2 | 4.73; 9.30 | 2,100 | 2 |
| `3acfdda6` | Java | 417.8 | 4.94; 9.64 | 1,787 | 21 |
| `8c1aaba7` | Java | 531.9 | 3.92; 24.59 | 4,098 | 6 |

The ratios are 0.74, 0.75 and 0.79, against a target of 0.65. Trial builds ran before these, in two other batches:

| build | client | CPU µs an operation | claim p50; p99, ms | stolen |
|---|---|---|---|---|
| Read rounds of 1.6 ms | Java | 377.4 | 4.23; 8.50 | 1 |
| Of 2 ms | Java | 353.5 | 4.57; 8.98 | 2 |
| Of 1.6 ms | HTTP | 463.1 | 4.56; 8.20 | 1 |
| Of 2 ms | HTTP | 457.8 | 5.03; 8.58 | 1 |
| `5d61b669` | Java | 421.5 | 17.81; 77.63 | 407 |
| That with huge pages, less inlining and Zstandard's level 1 | Java | 402.2 | 4.64; 9.75 | 68 |

## Saturation

`./viewq bench --warmup 22s --duration 6s`. The last two rows are of another batch.

| build | operations a second | CPU µs each | with `--zones 1` | CPU µs each |
|---|---|---|---|---|
| `8c1aaba7` | 327,469 | 65.8 | 161,072 | 59.3 |
| `3acfdda6` | 302,591 | 72.7 | 129,558 | 76.6 |
| `ac18d3d` | 168,775 | 144.7 | | |
| `5d61b669` | 268,648; 261,068 | 80.5; 84.0 | | |
| That with huge pages, less inlining and level 1 | 263,779; 260,929 | 78.4; 78.9 | | |

`bench/compare --systems viewq,aeron_lean --rounds 1 --duration 6`, at `3acfdda6`:

| workload | viewq | Aeron |
|---|---|---|
| 64 queues: a second; CPU µs each | 391,062; 59.0 | 605,136; 5.7 |
| One queue | 190,317; 51.2 | 993,222; 5.4 |
| 30,000 a second: CPU µs; claim p50; p99 | 224; 3.28; 10.29 | 101; 2.92; 3.93 |

## Forty million tasks

`d95bb299` ran `./viewq bench --keep deep --backlog 40000000 --payload 40 --rate 30000 --warmup 27s --duration 20s --evict-every 3s`, and then 10,000 tasks without eviction.
Eviction empties only the virtual machine's cache. Its host may have cached the disk, so a real disk can be slower.

| tasks | claim p50; p99; p99.9; longest, ms | CPU µs an operation | MiB | stolen |
|---|---|---|---|---|
| 40 million | 5.08; 15.76; 38.24; 51.36 | 516.4 | 2,664 | 12 |
| 10,000 | 4.20; 8.25; 11.07; 15.84 | 364.0 | 1,566 | 3 |

The p99 is 1.91 times as long, against a limit of 2. Loading took 240 s, and the five directories 28,176 MiB.
On that cluster, without eviction, `--scenario recall` reprioritised in 1,865, 1,496 and 1,914 ms, while the group's claims had a p99 of 55.7, 43.7 and 57.7 ms.
It recalled in 1,225, 1,001 and 956 ms, with 32.1, 43.6 and 36.2. A claim behind the recalled wave waited 1,192, 988 and 941 ms.

## A silent node

`fef0c4e2` ran `./viewq bench --scenario silent --backlog 10000000 --payload 40 --warmup 22s --duration 2s --rest 0s --trials 20`, with 68 s stolen in 584.
The median was 71.5 ms and the worst 158.7. No healthy member was removed. The nodes had 2,186, 2,531, 2,290, 2,133 and 2,280 MiB resident.

At the fault and at the return, the longest waits were 111/119, 94/159, 80/50, 70/53, 105/71, 68/55, 72/37, 66/48, 71/26, 67/37, 68/30, 61/37, 75/46, 64/31, 75/35, 65/124, 83/45, 70/41, 74/46 and 64/45 ms.

## Untidy failures

`932b38d5` ran `./viewq bench --scenario NAME --backlog 1000000 --payload 40 --warmup 22s --rest 0s`. No healthy member was removed. These four had `--duration 15s --trials 2`:

| scenario | longest wait in the first 5 s, ms | from then | at the return | p99 after 5 s, times normal | most changes of sequencer |
|---|---|---|---|---|---|
| `slow-link` | 3,621; 2,615 | 267; 224 | 31; 24 | 1.41; 1.11 | 2; 2 |
| `distant` | 135; 156 | 65; 66 | 23; 27 | 1.30; 1.25 | 2; 3 |
| `lossy` | 1,208; 1,814 | 546; 569 | 29; 29 | 1.17; 1.17 | 2; 2 |
| `slow-disk` | 88; 27 | 948; 93 | 40; 29 | 1.35; 1.18 | 2; 2 |

The misses were not traced.

- **`silent-python`**, with 221 s stolen in 143. At the fault and at the return, Python waited 252/363, 138/174 and 135/88 ms, and the recipe 472/1,229, 159/311 and 373/103.
- **`flush-backlog`** had 52,909 and 52,958 in flight, and answered the last after 820 and 698 ms, with one flush each. The views took 28 and 23 ms.
  Of those enqueues, 51,730 and 52,958 were ordered only in the new view, so it measures their resending far more than the flush.
- **`rolling-restart`** ran once each on two later builds with tracing. The longest wait was 1,385 ms, and 745 with the slower farewell that the release has. See [restarts in turn](../decisions/restarts-in-turn.md).

[What a failover leaves](../decisions/what-a-failover-leaves.md#with-ten-million-tasks) has the trials of `silent` and `killed` on a build just before `ff776424`.

## Runs that gave no figure

- Three traced rolling restarts each lost about 1,400 CPU-seconds to the host, and gave no trace.
- Three rehearsals of sites at `c12275f6` ran side by side to save time, which was a mistake: the load reached 77, and calm periods had waits of 2.6 s. Those of lost uplinks and of a move had every answer right.
  That of kills and restarts **failed its check**, with devices not served in 120 s and 30 more violations, whose text was not kept. Its site was down for 24 s with a retry window of 15 s.
  A small run with that window failed in the same way, only with expired operations, and passed with the default window.
