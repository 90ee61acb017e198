# What the fixes of 0.2.0 cost

`./viewq bench --rate 30000 --duration 10s` and `./viewq bench`, at the build `6ff92d9` and at `661332a`, in turn, three times each.
Five nodes and the load shared one otherwise idle guest with 32 AMD EPYC cores. Every answer was right. Nothing was tuned.

| measure | `6ff92d9` | `661332a` |
|---|---|---|
| At 30,000 a second: claims' median, ms | 3.45; 2.21; 2.35 | 2.52; 2.40; 2.33 |
| Their p99, ms | 51.5; 8.6; 7.8 | 7.3; 7.8; 7.7 |
| Servers' CPU-seconds per million | 539; 388; 386 | 395; 398; 394 |
| A node's most memory, MiB | 2,462; 2,659; 2,682 | 3,314; 3,274; 3,451 |
| At saturation: thousands of operations a second | 238; 332; 323 | 279; 257; 258 |
| Servers' CPU-seconds per million | 83; 63; 67 | 80; 82; 88 |

By the medians, throughput at saturation is a fifth lower, and a node takes a quarter more memory at the fixed rate. The old build's first run was slow throughout, so the ranges of throughput overlap.
Which fixes cost that has not been traced. The silent-server scenario has not been compared.
