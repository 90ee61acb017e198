# What the first fixes of 0.6.0 cost in speed

Commit 962160c4 against release 0.5.0, in turn, on one machine of 32 cores (AMD EPYC) with five nodes and the load. Each cell has three runs, and every answer was right.
The host withheld much CPU in the first run of 0.5.0, and some in the first of the other.

| | 0.5.0 | 962160c4 |
|---|---|---|
| `./viewq bench`, thousands of operations a second | 208; 464; 462 | 360; 474; 495 |
| Its CPU-µs an operation | 68.0; 45.2; 45.5 | 53.4; 44.5; 42.1 |
| The warehouse load, with a million tasks: CPU-µs | 382; 356; 357 | 353; 342; 332 |
| Its claim p50, ms | 9.3; 4.3; 4.2 | 4.3; 4.1; 4.1 |
| Its p99 | 25.8; 8.2; 8.5 | 8.4; 8.0; 7.7 |
| Its p99.9 | 35; 12; 35 | 11; 23; 11 |

No cost shows. No fix was meant to gain anything here, and the host grew quieter from run to run, so the difference is not claimed as a gain.
The failover was not measured on this commit. [What the fixes cost in availability](checks-changed-for-0.6.md#promises) is listed apart.

## With the bounds on entries, flight and disks

Commit a8dfab15 against release 0.5.0, in the same way. The host withheld some CPU in the first two runs of 0.5.0.

| | 0.5.0 | a8dfab15 |
|---|---|---|
| `./viewq bench`, thousands of operations a second | 369; 454; 449 | 450; 457; 480 |
| Its CPU-µs an operation | 53.7; 46.4; 46.9 | 47.0; 46.2; 43.9 |
| The warehouse load, with a million tasks: CPU-µs | 359; 349; 340 | 346; 362; 348 |
| Its claim p99, ms | 9.3; 8.6; 8.0 | 8.5; 8.4; 7.8 |
| The longest wait for a silent server, one fault after 22 s, ms | 141; 170; 106 | 98; 176; 101 |

No cost shows, and no gain: the ranges overlap. Bulk loads, HTTP devices and thin links were not timed.
