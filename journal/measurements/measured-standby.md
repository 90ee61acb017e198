# A standby behind a poor uplink

At 5,000 operations a second, behind 90 ms, 20 Mbit/s and 1% loss, a standby's lag was 0.6 to 0.7 s at p99. The target is 1 s.
The site's claims met their target beside a stalled or full standby, and missed it beside one that is current or copying. And a switch met its own in some runs only.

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

The target is a p99 within a tenth of that without a standby. The best evidence is a run of three trials of 6 s at c2b6c4bb, on 32 cores whose host was quiet:

| The standby is | claim p99, ms | median, % of that without |
|---|---|---|
| absent | 4.63, 4.02, 5.92, 4.99 | 100 |
| being copied | 6.08 | 126 |
| current | 5.34, 5.37, 4.67 | 111 |
| stalled | 4.21, 4.22, 3.89 | 88 |
| catching up | 7.09, 6.43, 5.89 | 134 |
| full | 4.42, 4.15, 4.83 | 92 |

The lag's p99 was 548, 682 and 620 ms. Nothing on this path had been changed, so the far worse runs below were probably their hosts' doing.

One run of `--scenario standby --servers 3 --trials 2 --duration 6s --warmup 25s --backlog 10000`, at 91c63a89, on a virtual machine of that size:

| The standby is | claim p99, trial 1 | trial 2 |
|---|---|---|
| absent | 5.2 ms | 15.6 ms |
| current | 41.5 ms | 42.2 ms |
| stalled | 40.7 ms | 20.4 ms |
| catching up | 77.8 ms | 102 ms |
| full | 27.2 ms | 79.1 ms |

During the first copy it was 105 ms. The lag's p99 was 662 and 714 ms, and all 928,264 answers were right.
The keepers shared the site's machine, and its host was contended: the virtual cores waited 1,244 s in a run of 211 s.

The same command was run once more, at 92fca44d, with each thread's CPU time read every second. The virtual cores waited 470 s in 210 s.

| In this order, the standby is | claim p99, ms | cores of the site's 3 nodes | of the keepers | stolen by the host |
|---|---|---|---|---|
| absent | 6.4 | 3.9 | 0.4 | 1.7 |
| being copied | 18.4 | 3.6 | 1.5 | 0.5 |
| current | 31.0 | 3.8 | 1.7 | 0.9 |
| stalled | 25.3 | 3.9 | 0.0 | 0.4 |
| catching up | 37.4 | 4.1 | 1.5 | 1.6 |
| full | 7.9 | 3.7 | 0.6 | 0.4 |
| current | 7.5 | 3.5 | 1.2 | 0.5 |
| stalled | 5.1 | 3.2 | 0.0 | 0.1 |
| catching up | 14.4 | 3.8 | 1.4 | 0.5 |
| full | 9.4 | 3.4 | 0.5 | 0.2 |
| absent | 8.5 | 3.5 | 0.7 | 0.2 |

- A standby costs the site's nodes no CPU that this can resolve. Their ordering threads took 1.05 to 1.16 cores in every state. The keepers take about one core more than when idle.
- The same state differs fivefold between trials, and the two windows without a standby by a third. Windows of 6 s cannot resolve a tenth.
- The 22 s after the first copy were slow even while the keepers were frozen. So they were slowed by the site's nodes, their disk or the host, and not by the keepers. Which of these is not known.
- The copying and the catching up were slower than the standby's absence in all three windows, by 6 ms or more. Nothing was changed for this.

## A switch

`--scenario standby-switch` has the same load and uplink, and devices that reach both sites directly. The target is a longest wait of 1.5 s. Each row is one run.

| Machine | longest wait, away | home | answers |
|---|---|---|---|
| 32 cores, at 92fca44d | 2,116 ms | 1,264 ms | right |
| 32 cores, at 91c63a89 | 1,353 ms | 1,145 ms | ended before the final audit |
| 32 cores, an earlier build | 1,662 ms | 1,302 ms | right |
| busy | 1,317 ms | 1,393 ms | right |
| busy | 2,671 ms | 2,259 ms | right |
| busy, load about 100 | 2,486 ms | 12,911 ms | right |

On 32 cores a switch took 30 to 38 s, with a p99 of at most 0.6 s.

At 92fca44d the waits above 1.5 s came in three bursts of about 1.5 s, each while one of the three busiest groups moved, in the last 2 s before its sequencer crossed. In those views an entry is stable only once it has crossed the uplink. The views that hand the sequencer over took 0.1 s.
Earlier samples of those connections showed unsent bytes while the uplink had room, with BBR starting up or at a window of 4 packets. So the likely cause is TCP, on one lossy connection that was idle a moment before. No remedy was tried.

The wait of 12.9 s began 4 s after the switch had ended, when all replicas were at home. Answers fell to about 500 a second for 12 s, a node went silent for a moment, and the next view took 1.6 s among three local nodes.
That points to the overloaded machine, on which the devices were then making their handshakes. Its CPU was not recorded, and the wait has not come again.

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

At c2b6c4bb, on 32 cores with light other work, the first four were 11.8 s, 148 ms, 8.35 s and 3.5 s.

## Not measured

- Claims with the keepers on machines of their own.
- A switch with 5,000 operations a second from behind the uplink, which by estimate do not fit through it.
- A kernel without BBR, a real uplink, or one that others use too.
