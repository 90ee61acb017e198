# Five hundred machines, with time to spare

## The question

Does a failure cost as little among 1,000 machines as among five, when the servers have time to spare?
[The one earlier run](measured-scale.md#a-thousand-machines) could not say: 700 of its servers had one core, and 390 were over 90% busy before any fault.
One machine cannot say either, since 32 cores hold some tens of loaded nodes, and the simulator has no CPU.

A smaller question comes first: how many cores does a server need here, to have time to spare? Two clusters of 30 machines answer it,
with the large run's load on each server. One has servers of one core, and one of two.

## One core or two

Each cluster had 27 servers in ten racks, 19 groups, 12,000 devices on three load machines of two cores, and the warehouse load at 9,000 operations a second. Each ran once, at `827c03c6`, and every answer was right.

| a server has | idle, in the median | claim p50 and p99, ms | longest wait, ms: no fault; a machine; the directory's; a rack | takeovers away from a fault |
|---|---|---|---|---|
| One core | 2% | 107; 2,855 | 6,744; 7,035; 7,093; 20,680 | 4 |
| Two cores | 35% | 10; 78 | 420; 634; 283; 454 | 1 |

With two cores the node took 0.46 of one, and the tunnels that carry its packets 0.63. The hosts withheld 0.12 in the median, and 0.9 at worst. Load machines of 4,000 devices were at times fully busy.
So 1,000 machines would need two cores each.

`scripts/simulate scale` passed with 1,000 simulated nodes. The rehearsals found three faults:

- Probes and their echoes had [nearly doubled](../decisions/judging-paths.md#echoes-that-travel-with-the-next-probe) a lightly loaded node's packets.
- `scripts/machines views` had silently lost sight of the directory, whose page had moved.
- A Java client that was closed during its first look-up could leave other calls waiting for ever.

## The run

**No more than 500 machines could be had, so 1,000 remain untried.** The groups, devices and rate were those of the design: 640, 400,000 and 300,000 a second.
There were 420 servers in ten racks, and 80 load machines that were each a site of 5,000 devices in 256 skewed zones. All had four cores. Each device had its own Java client with TLS, on the warehouse load over 40 million tasks of 40 bytes.
It ran once, at `bbc0888c`, for 440 core-hours. Faults froze nodes with SIGSTOP. Each load machine sent each server a datagram every 15 s, since an idle tunnel delays its next packet. Nodes made no cache of classes.

All 78.5 million answers were right, and no log has an error. Half of the nodes were ready 11 s after the last had been started, and all in 18 s.

| the middle server's four cores | cores |
|---|---|
| Computing in the node | 0.47 |
| Its kernel: sending, and the disk | 0.30 |
| The tunnels, and the rest | 0.89 |
| Withheld by the host | 0.54; over 1.65 on a tenth of the servers, and 2.6 at worst |
| Idle | 1.68 |

A node had 1.2 GiB. A round trip took 4 ms in the median, so a claim's limit is about 8 ms. It took **15 ms**.
Loading took 6 s at half of the sites, 10 s at nine tenths, and 21 s at the last, whose load machine was starved. Opening 5,000 sessions took 42, 60 and 132 s.

**Ten load machines were the limit.** Each had lost 29 to 66% of its CPU to its host, was then over 93% busy, and its devices waited 4 to 22 s. Over all sites a claim's p99 was so 3.4 s.
Most stayed fully busy for 14 s or more, though the host gave some CPU back. So thousands of late clients in one process seem to keep themselves late; that was not traced. The table has the other 70 sites.

| longest wait within | frozen to the new view, ms | the middle site, ms | nine tenths | the worst |
|---|---|---|---|---|
| 3 s without a fault, three times | | 260 to 265 | 333 to 384 | 645 to 914 |
| 27 s without a fault | | 396 | 499 | 1,255 |
| 3 s of a silent machine, twice | 161 to 234, for four groups | 265; 258 | 400; 338 | 435; 400 |
| 3 s of the directory's silent sequencer | 299 and 320 | 385 | 467 | 594 |
| 3 s of a silent rack of 42 | 61 groups: 221 in the median, 432 at worst | 445 | 593 | **728** |
| 12 s from the rack's return, and a burst of new maps | | 807 | 1,312 | **1,795** |

Every site has zones in about 200 groups, so its longest wait is that of the unluckiest of their sequencers. With no fault that is 190 ms in the middle second.

**A silent machine costs no more than the hosts do anyway, and a rack misses 500 ms.** The directory's machine also led a data group, and the seconds around its fault were noisy, so whether a device noticed the directory itself cannot be told.
In the earlier run the middle site waited 3.6, 5.2 and 7.8 s for these three faults.

**Views did change away from the faults:** 48 times in 150 s, from 27 servers, and in 14 of the 304 groups that no fault touched. Only 6 of those were for silence, and the rest for slowness.
In 40 of the 48 the host had taken at least 44% of that server in one of the last seconds, which a fifth of all servers met in any such time. So most were a starved sequencer's replacement, by design.

## A new map delays devices

The worst waits were first put down to the rack's return. But they began half a second before it, and came again 30 s later, when nothing else happened.
Those were the ticks at which busy nodes [give roles away](../decisions/placing-by-load.md), which are in step because all nodes started together. Each move is a version of the map.

| second | versions | the middle site's longest wait, ms | servers busy | round trips, pauses and stolen CPU |
|---|---|---|---|---|
| 114 to 118 | None | 170 to 235 | 61% | |
| 119 to 130 | Over 30, and the rack's return | 314 to 648 | Up to 77% | Unchanged |
| 133 to 142 | None, but about 70 handovers | 180 to 280 | | |
| 149 to 151 | One | 256 to 324 | Up to 69% | Unchanged |

Handovers alone cost little, and the machines did not stand still, so the delay arises in nodes or clients. These were the suspects, and [a closer look](../decisions/placing-by-load.md#what-a-version-costs-devices) points to the first:

- All five replicas save the map and its seed at the same moment, with syncs on the log's disk.
- Each client fetches its part anew, and a client's thread in the node builds the map for that.
- Code that has never run makes the JVM discard compiled code.

On one machine, with a map of 840 nodes, a version took roughly 100 ms of the directory's thread, 15 ms of the clients' threads and 4 ms of the ordering thread. A fifth of the first was scans for nodes, which are now binary searches.
[The chain](../decisions/the-chain.md#what-a-burst-of-maps-costs) later timed what a version costs a node, and mended a part.

## Why 1,000 were not asked for again

A cluster could have 2,048 cores at most. Servers need two each, which leaves the load machines fewer than the 320 that were too few here. So such a run could not have had time to spare.
