# What the fixes of 0.4.0 cost

`./viewq bench --warmup 22s --duration 6s` ran on 0.3.0 and on a build with most of the fixes, in turn, on an otherwise idle virtual machine of 32 cores (AMD EPYC). Every answer was right.

| build | thousands of operations a second | a claim's 99th percentile, ms |
|---|---|---|
| 9f311207 | 241; 254; 274 | 39; 34; 32 |
| 5d5f7a53 | 252; 245; 272 | 34; 35; 35 |

The difference is within the runs' spread. Failovers have not been compared yet. Each fix's own entry has what it costs in space or waiting.
