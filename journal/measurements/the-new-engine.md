# The new engine beside 0.4.0

Five nodes and the load shared 32 AMD EPYC cores and one disk. The builds took turns, each under its own driver: `0be1e756`, and `f6e1ac26` at level 3. A cell has each run, and every answer was right.

```sh
./viewq bench --warmup 22s --duration 6s    # also with --zones 1
```

| | 0.4.0 | new | ratio of the medians | target |
|---|---|---|---|---|
| Thousands of operations a second | 228; 253; 286 | **254; 390; 254** | 1.0 | 1.5 |
| CPU-µs an operation | 90; 85; 78 | 60; 52; 55 | 0.65 | 0.5 |
| The servers' cores | 21; 22; 22 | 15; 20; 14 | | |
| A claim's p99, ms | 42; 35; 33 | **105; 22; 88** | 2.5 | |
| One zone, thousands a second | 115; 114; 138 | 181; 190; 237 | 1.7 | 2 |
| Its CPU-µs | 84; 83; 69 | 53; 48; 41 | 0.57 | |
| Its p99, ms | 95; 97; 88 | 69; 70; 54 | 0.72 | |

The warehouse load at 30,000 a second, with a million tasks, ran once with each. It took 415 and 350 µs an operation, which is 0.84 against a target of 0.55. A claim's median fell from 5.4 to 4.5 ms, and its p99 from 12.8 to 9.8.

**Every target but that of those waits is missed.** In two saturated runs of three the new build left cores idle and stalled for up to 440 ms, so its p99 was worse than 0.4.0's.
The likely cause is still [the shared disk](../decisions/fewer-bytes.md), though it now gets a sixth fewer bytes. Those two runs were not traced. With its data in memory, an earlier build reached 443,000 against 314,000, with a p99 of 21 ms.

An earlier set of three, on a host that took up to 13 cores, gave 73,000 to 183,000 against 38,000 to 126,000. It says little, but for every answer being right there too.

[On five machines with a deep backlog](where-the-time-goes.md#with-the-new-engine) no gain showed. `bench/compare`, 16,384 devices, HTTP, a cold store of 40 million, recalls and the feed have not been timed on a quiet machine.

[A later entry](what-saturation-waits-for.md) traces the idle cores, and has newer figures.

## Three runs each at `9769e088`

`0be1e756` and `9769e088` took turns on the same kind of machine, the old build first, each under its own driver. Each turn ran these three commands, and every answer was right.

```sh
./viewq bench --warmup 22s --duration 6s
./viewq bench --warmup 22s --duration 6s --zones 1
./viewq bench --load warehouse --rate 30000 --backlog 1000000 --payload 40 --duration 15s
```

| | 0.4.0 | new | ratio of the medians | target |
|---|---|---|---|---|
| Saturation: thousands of operations a second | 241; 295; 276 | **422; 457; 453** | 1.64 | 1.5 |
| CPU-µs an operation | 88.5; 75.4; 81.2 | 49.2; 45.9; 46.7 | 0.58 | 0.5: **missed** |
| The servers' cores | 21.3; 22.3; 22.4 | 20.8; 21.0; 21.2 | | |
| The driver's cores | 3.2; 3.4; 3.4 | 4.0; 4.1; 4.1 | | |
| A claim's p50, ms | 15.7; 12.9; 13.8 | 9.0; 8.3; 8.4 | 0.61 | |
| Its p99 | 40; 32; 33 | 22; 22; 21 | 0.65 | |
| Its longest wait | 88; 64; 91 | 44; 49; 38 | | |
| One zone: thousands a second | 120; 134; 148 | 196; 234; 259 | 1.74 | 2: **missed** |
| CPU-µs an operation | 78.2; 72.5; 65.9 | 49.2; 40.4; 37.0 | 0.56 | |
| A claim's p50, ms | 30; 26; 24 | 18; 14; 14 | 0.55 | |
| Its p99 | 101; 89; 85 | 66; 57; 48 | 0.63 | |
| The warehouse load: CPU-µs an operation | 441; 381; 379 | 302; 308; 341 | 0.81 | 0.55: **missed** |
| A claim's p50, ms | 5.2; 4.5; 4.4 | **4.9; 4.9; 5.2** | 1.09 | |
| Its p99 | 12.1; 8.6; 8.6 | 8.5; 9.0; 9.6 | 1.04 | |
| The largest node, MiB | 1,922; 1,825; 1,778 | 2,051; 1,743; 1,855 | 1.02 | |
| CPU-seconds that the host withheld, in a turn of 160 s | 72; 5.9; 2.6 | 7.7; 1.6; 1.4 | | |

The slow saturated runs of `f6e1ac26` did not come back. The host disturbed only the old build's first turn, which is its worst in most rows and decides none of the medians of a rate or a cost.
On one zone both builds grew faster with each turn, for no known reason. The ratios within the turns are 1.64, 1.74 and 1.75.

**At a warehouse's rate a claim is no quicker than in 0.4.0.** Its median is 0.4 to 0.8 ms above the old build's two calm runs, though within that build's range. That was not traced.
The lower waits in the single runs above, and in the later entry, are so not confirmed. Failovers were not timed at this commit.
