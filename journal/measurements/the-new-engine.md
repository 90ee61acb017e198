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
