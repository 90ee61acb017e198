# Speed after the new modules and level 3

The code was parted into new modules, the meanings of old levels were deleted, and level 3 added a quarantine and a digest of each task's contents. None of that was meant to change the speed, and none did measurably.

Commits `0be1e756` (0.4.0) and `0816e641` ran in turn, three times each, on an otherwise idle AMD EPYC with 32 cores. Each ran its own `./viewq bench --warmup 22s --duration 6s`, and again with `--zones 1`. Every answer was right.

| | 0.4.0 | after |
|---|---|---|
| Thousands of operations a second | 196; 275; 285 | 272; 281; 282 |
| Servers' CPU-µs an operation | 97; 81; 79 | 81; 80; 79 |
| One zone: thousands a second | 116; 142; 131 | 130; 135; 130 |
| One zone: CPU-µs | 80; 70; 75 | 80; 72; 77 |

In the first pair of runs the host kept the machine waiting for 84 and 17 CPU-seconds, against under 3 in the others. The warehouse load and the failovers were not measured.
