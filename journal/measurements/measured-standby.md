# A standby behind a poor uplink

At 5,000 operations a second, behind 90 ms, 20 Mbit/s and 1% loss, a standby's lag was 0.6 to 0.7 s at p99. The target is 1 s.
The site's claims missed their target beside a standby, and a switch met its own in some runs only.

## Method

`viewq bench --scenario standby --servers 3 --trials 3 --duration 12s --warmup 25s --backlog 100000`, at cd37013b, on an otherwise idle virtual machine with 32 cores and Linux 6.18.
It ran both sites' three nodes, the 6,000 devices and the link, which loses packets each way. The site had 8 groups, payloads of 200 bytes and TLS. The standby had three keepers, BBR and `--mbit 12`.

The lag is what a keeper reports, asked every 37 ms. The simulator checks that this never understates it. Rates include headers, repeated packets and the nodes' heartbeats. There was one run.

| | trial 1 | trial 2 | trial 3 |
|---|---|---|---|
| Lag, p50 | 368 ms | 380 ms | 390 ms |
| Lag, p99 | 619 ms | 626 ms | 739 ms |
| Longest lag | 724 ms | 710 ms | 790 ms |
| Uplink while it keeps up | 6.9 Mbit/s | 6.8 Mbit/s | 6.9 Mbit/s |
| Catching up after a stall of 12 s | 17 s at 11.5 Mbit/s | 14 s at 12.6 Mbit/s | 15 s at 12.4 Mbit/s |

The first copy took 109 s at 11.9 Mbit/s, while the load went on.

## Claims beside a standby

The target, a p99 within a tenth of that without a standby, was missed.
One run of `--scenario standby --servers 3 --trials 2 --duration 6s --warmup 25s --backlog 10000`, at 91c63a89, on a virtual machine of that size:

| The standby is | claim p99, trial 1 | trial 2 |
|---|---|---|
| absent | 5.2 ms | 15.6 ms |
| current | 41.5 ms | 42.2 ms |
| stalled | 40.7 ms | 20.4 ms |
| catching up | 77.8 ms | 102 ms |
| full | 27.2 ms | 79.1 ms |

During the first copy it was 105 ms. The lag's p99 was 662 and 714 ms, and all 928,264 answers were right.
The cause is not known. The keepers shared the site's machine, and its host was contended: the virtual cores waited 1,244 s in a run of 211 s.

## A switch

`--scenario standby-switch` has the same load and uplink, and devices that reach both sites directly. The target is a longest wait of 1.5 s. Each row is one run.

| Machine | longest wait, away | home | answers |
|---|---|---|---|
| 32 cores, at 91c63a89 | 1,353 ms | 1,145 ms | ended before the final audit |
| 32 cores, an earlier build | 1,662 ms | 1,302 ms | right |
| busy | 1,317 ms | 1,393 ms | right |
| busy | 2,671 ms | 2,259 ms | right |
| busy, load about 100 | 2,486 ms | 12,911 ms | right |

In the first row a switch took about 30 s, with a p99 below 0.5 s. The wait of 12.9 s began 4 s after the switch had ended, and is not explained.
With the devices behind the uplink (`standby-switch-far`), at 1,000 operations a second on a busy machine, the waits were 1,269 and 1,809 ms.

## A lost site

`--scenario standby-loss`, with a million tasks, on a busy machine. All answers were right, and importing the exported gap gave all its tasks back.

| | run 1 | run 2 |
|---|---|---|
| From `promote` until every zone is read | 12.9 s | 11.5 s |
| Work missing, all after the reported positions | 214 ms | 193 ms |
| From the loss until the site's client is answered | 53 s | 8.2 s |
| From the old nodes' start until they are fenced | 7.6 s | 3.9 s |
| `gap`, for about 1,000 events | 8.3 s | 4.1 s |

## Not measured

- Claims with the keepers on machines of their own.
- A switch with 5,000 operations a second from behind the uplink, which by estimate do not fit through it.
- A kernel without BBR, a real uplink, or one that others use too.
