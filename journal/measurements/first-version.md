# The first version

Commit `ac18d3dd1fcaa2838c351da67fea3b07553128c8`, tagged `first-version`, is the baseline for later
speed work: the first with every layer in place and no tuning.

Five nodes, 64 groups and the driver shared one otherwise idle KVM guest with 32 AMD EPYC cores. Every
answer was right and no view changed.

`./viewq bench --rate 30000 --duration 2m`, three runs:

| run | operations a second | claim p50, ms | p99 | p99.9 | longest wait | server CPU-s per million | largest node, MiB |
|---|---|---|---|---|---|---|---|
| 1 | 30,001 | 2.01 | 31.3 | 78 | 189 | 525 | 3,639 |
| 2 | 30,000 | 1.89 | 17.6 | 59 | 225 | 511 | 3,596 |
| 3 | 30,000 | 1.86 | 16.5 | 120 | 223 | 507 | 3,668 |

`./viewq bench --devices 16384 --warmup 20s --duration 12s`, one run with a profiler attached to one
node: 168,447 operations a second at 159 server CPU-seconds per million, with a claim p99 of 505 ms.

Where one node's time went, in cores:

| threads | at 30,000 a second | at saturation |
|---|---|---|
| apply | 1.44 | 3.34 |
| ordering | 0.89 | 0.22 |
| client | 0.83 | 0.35 |
| log writer | 0.23 | 0.08 |
| collector | 0.23 | 1.33 |

At the lower rate the batches are tiny, and the cost is system calls and wake-ups: the node's threads
were scheduled 33,000 times a second, and the ordering thread spent 29% of its time in `sendto` and 15% in
`futex`. At saturation the apply threads are the limit.

## Against it

Commit `ab6e2ffca21a`, after the work in [apply-path.md](../decisions/apply-path.md), and the first version took turns
on one idle machine, under `./viewq bench --devices 16384 --warmup 20s`:

| | operations a second | server CPU-s per million |
|---|---|---|
| first version | 130,434; 163,334; 166,874 | 184; 160; 159 |
| `ab6e2ffca21a` | 214,078; 239,995; 244,070 | 111; 102; 100 |
