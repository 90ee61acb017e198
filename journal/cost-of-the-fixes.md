# What the fixes of 0.2.0 cost

Each command ran at the build `6ff92d9` and at a late build of 0.2.0, in turn, three times each.
Five nodes and the load shared one otherwise idle guest with 32 AMD EPYC cores. Every answer was right. Nothing was tuned.

`./viewq bench --rate 30000 --duration 10s` and `./viewq bench`:

| measure | `6ff92d9` | `e914046` |
|---|---|---|
| At 30,000 a second: claims' median, ms | 5.83; 2.35; 2.28 | 2.54; 2.55; 2.31 |
| Their p99, ms | 30.9; 48.8; 8.7 | 7.8; 7.4; 14.9 |
| Servers' CPU-seconds per million | 534; 368; 384 | 398; 396; 383 |
| A node's most memory, MiB | 2,143; 2,661; 2,810 | 3,263; 3,308; 3,432 |
| All disks' writes, MB/s | 92; 105; 106 | 115; 115; 120 |
| At saturation: thousands of operations a second | 221; 329; 361 | 290; 328; 335 |
| Servers' CPU-seconds per million | 89; 66; 60 | 75; 67; 66 |

At the fixed rate a node takes a quarter more memory, and writes a tenth more. Which fixes cost that has not been traced.
The medians of throughput are equal, but the guest's own host held the first runs back. In the last and quietest pair, 0.2.0 was 7% slower. An earlier comparison, at `661332a`, had it a fifth slower.

`./viewq bench --scenario silent --backlog 1000000 --payload 40 --warmup 20s --trials 3 --duration 2s --rest 0s`:

| the longest wait of each trial, ms | `6ff92d9` | `fe76603` |
|---|---|---|
| Median | 494; 508; 474 | 401; 392; 393 |
| Worst | 519; 512; 482 | 412; 399; 571 |

Both miss the target of 300 ms for the median on this one machine, and neither removed a healthy member.
