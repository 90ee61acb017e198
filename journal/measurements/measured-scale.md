# Large clusters, as measured before 0.2.0

These runs were made before the release of 0.2.0, and are kept as they were reported. [The manual](../../docs/reference/scale.md) has the present figures.

The design aims at 1,000 nodes of one core and 4 GiB, with 640 groups and 400,000 devices. A group's work stays
on its five nodes, and [placement](../../docs/internals/architecture.md#placement) gives a node eight neighbours at any size.
On [1,000 machines](#a-thousand-machines) it served 300,000 operations a second with every answer right, but with waits of seconds.
Figures that name no commit were measured at `6ff92d9` or before it, and so without [the cost of the later fixes](cost-of-the-fixes.md).

## On one machine

These figures are from a virtual machine with 32 cores, which other work shared. They show what grows with the cluster,
and are no guide to speed.

### A thousand simulated nodes

`scripts/simulate scale` runs [the simulator](../../docs/internals/simulator.md) on the placement that `viewq init` makes, with five racks and two
devices for each group. One node loses power for 8 s and returns, and then its whole rack does. The run fails if any
checker objects, or if a group with no replica on those nodes changes its view. It takes 12 minutes of one core.
The directory is not simulated.

| | `--nodes 25 --groups 16` | 1,000 nodes, 640 groups |
|---|---|---|
| A node's peers: mean, most | 7.3, 8 | 7.3, 8 |
| Its heartbeats a second | 240, 264 | 240, 264 |
| Its other messages a second | 121, 185 | 117, 239 |
| One node silent: groups hit, failovers, the slowest | 3, 1, 191 ms | 3, 1, 192 ms |
| One rack silent | 16, 4, 198 ms | 640, 160, 214 ms |
| Most groups sequenced by one node meanwhile | 2 | 2 |

### A hundred processes

`scripts/measure-scale 5 20 100` starts each cluster's nodes all at once, with TLS, four replicas each and heaps of 128 MiB,
and measures them at rest. Here they shared 24 cores, which set the time to start. Each pair is the median node and the highest.

| nodes | all ready, s | connections | threads | resident, MiB | CPU, % of a core |
|---|---|---|---|---|---|
| 5 | 4 | 16, 16 | 44, 44 | 252, 256 | 18, 19 |
| 20 | 9 | 26, 35 | 48, 48 | 254, 263 | 20, 25 |
| 100 | 48 | 26, 35 | 48, 48 | 253, 262 | 19, 24 |

A node of five has only four neighbours. The nodes with most connections are those with children in
[the map's tree](../../docs/internals/architecture.md#the-directory).

### The map's way to many nodes

`SpreadingTest` runs the directory on five whole nodes, and only the directory's links on the rest, all in one process. Every group
reports its founding. Then a rack goes silent, with the directory's sequencer, and a change must reach every survivor.

```
mvn -pl server -am test -Dtest=SpreadingTest -Dsurefire.failIfNoSpecifiedTests=false -Dviewq.nodes=400 -Dtest.jit=-Xmx16g
```

With 400 nodes on 24 cores, all knew of all foundings after 5 s, and of the change after 6 s more. With 1,000 the test fails on that
machine: reading the maps takes all the cores, and 599 of 640 foundings were recorded in the minute that it allows. Real nodes each have a core for that.

### A node on one core

Given one core, by `taskset` or a container's quota, `./viewq node` leaves out the JVM's optimising compiler, which would take
half of that core for the first minute. `VIEWQ_JAVA_OPTS=-XX:TieredStopAtLevel=4` brings it back.

Five nodes with four groups and TLS each ran under `taskset` with `-XX:MaxRAM=4g`, on one shared disk. The rows follow each other
on a new cluster, with `viewq bench --devices 2200 --zones 32` and the options shown. Each cell has one figure for each run.

| | default | with the optimising compiler |
|---|---|---|
| All ready, s | 5; 6; 7 | 9; 10; 9 |
| `--rate 5000 --connection-per-device` for 20 s: median wait, ms | 5; 6; 6 | 23; 24; 18 |
| Its longest wait, ms | 337; 200; 324 | 1,269; 799; 908 |
| The same with a sequencer frozen for 3 s: longest wait, ms | 453; 401; 242 | 367; 445; 287 |
| Saturation just after `--backlog 1000000`, thousands a second | 20; 17; 15 | 18; 13; 17 |
| Offered `--rate 100000` for 3 s: thousands served a second | 25; 30; 28 | 34; 33 |
| Peak resident memory, MiB | 851; 888; 881 | 1,026; 1,011 |

Every answer was right. By default, no node but the frozen one was suspected. At the design's load, the mean node applies about
1,700 operations a second.

## On real machines

The machines were KVM guests with AMD EPYC cores and 4 GiB for each core, on shared hosts. Speeds vary between guests by up to a factor
of two. The network was a tunnel in software, which runs on the guests' own cores: a ping took 2 ms in the median and 10 ms at p99, and
a busy one-core server had only half its core left. A real network should do better. All runs had TLS and five replicas, and
**every answer was right**.

### A whole warehouse

64 servers with 64 groups held 200 million tasks of 200 bytes. The 15 that had the three busiest groups had four cores, and the rest two.
Five more machines ran `--scenario external` with the default skew: 40,000 devices, each with its own Java client, and 30,000 operations
a second, for 20 minutes (commit `6b17e65`). At the end the cluster's counts matched the fleet's: 200,013,583 tasks ready, 13,531 held and 14,230,663 completed.

| measure | figure | target |
|---|---|---|
| Loading the tasks | 15 minutes, bound by the group with 17% of them | |
| Claim p50 and p99, in the minutes without a fault | 8 to 11 ms; 64 to 121 ms, but 300 in the last, as the benches ended | p99 of three round trips and 5 ms: 11 ms |
| The same afterwards, for 100 s on new queues of 50,000 tasks | 8 ms; 35 ms | |
| The busiest sequencer's machine is cut off for 30 s: longest wait | 4.4 s. Waits stayed over 1 s for about 15 s | 500 ms |
| The second busiest is destroyed: longest wait | 1.2 s | |
| Its replacement fetches 8 GiB: time to vote in all groups; longest wait | 126 s; 533 ms | |
| A node's cores, resident memory and disk: median and most | 0.7 and 1.3; 2.0 and 3.3 GiB; 4 and 12 GiB | |

The targets for waits are **missed**. Most of the tail came from the busiest group, which had 6,800 devices and at that commit read its cold tasks from disk one at a time.
When it failed over, the load machines also ran out of CPU for their devices' handshakes. One more machine was starved by its host for 20 s, which
cost its group two failovers. No other group without a replica on a failed machine changed its view.

### Throughput

The same 100 one-core servers formed twenty clusters of 5, five of 20, or one of 100, with two groups for each server. For every five servers a
load machine saturated them with 2,000 devices on 125 clients, in 125 even zones of its own. Each cell is a run of 30 s, after 50 to 70 s of warm-up.

| servers in a cluster | operations a second, all 100 together | of linear; the target is 80% |
|---|---|---|
| 5 | 362,000; 313,000 | |
| 20 | 309,000 | 85% |
| 100 | 285,000; 267,000 | 79%; 85% |

Every server was saturated, and some of the slowest replicas fell behind their groups. Most of the loss comes between 5 and 20,
as a node goes from four neighbours to eight.

### A thousand machines

900 servers in ten racks had 640 groups. The 200 with the most predicted load had two cores, and the rest one. Each of 100 more machines, with two cores, was a site
of 4,000 devices in 256 skewed zones, and each device had its own Java client. So there were 400,000 devices, offering 300,000 operations a second over 30 million tasks. That backlog is
what could safely be loaded in the time that the machines were held, which was under three minutes before the measurement. This is one run of 165 s, at commit `ace2082`.

| measure | figure |
|---|---|
| From starting all nodes at once until all were ready | 19 s |
| Operations served a second; answers checked | 298,500; 66,923,291 |
| Claim p50 and p99 | 18.5 and 648 ms |
| A node's resident memory, threads and sockets: median and most | 0.75 and 1.4 GiB; 67 and 71; 885 and 2,902 |
| How busy the median server was | One core: 93%, of which the node had 40 and the host withheld 14. Two cores: 67% |

Three faults came 50 s apart. Each froze nodes with SIGSTOP for 15 s.

| frozen | groups with a replica there | failovers | from the freeze to the new view, ms | longest wait, s: the median site's, and the worst |
|---|---|---|---|---|
| Nothing, in the first 19 s | | | | 2.2; 5.5 |
| The busiest group's sequencer | 3 | 1 | 168 | 3.6; 8.1 |
| The machine with the directory's sequencer | 4 | 1 | 326 | 5.2; 15 |
| A rack of 90 | 321 | 71 | Median 301, worst 888 | 7.8; 26 |

![The longest wait of all 400,000 devices, through the three faults](scale-thousand.svg)

**Both targets are missed.** The longest wait should be within twice [that on five machines](measured-failover.md#on-five-machines), and no group should change
its view for a fault elsewhere. Six groups did fail over from sequencers that had not been frozen, one before any fault and none during the rack's.
Failovers were quick, but 390 of the one-core servers were over 90% busy before the first, mostly outside the node's process. So work that queued drained slowly.

Smaller clusters, each run once with the same three faults, suggest that the cores are the main cause. The first row has the same machines and load for each server
as above, and the second the same load on two cores. In the second the machines were cut off instead of frozen. All three predate a fix that keeps
a returning node from unseating its successor, which happened twice in the first.

| servers | of them with two cores | groups | devices | operations a second | claim p50 and p99, ms | longest wait, ms: machine; directory; rack | other groups with a failover |
|---|---|---|---|---|---|---|---|
| 27 | 6 | 19 | 12,000 | 9,000 | 8.8; 331 | 2,072; 556; 4,892 | 1 |
| 45 | 45 | 32 | 20,000 | 15,000 | 11; 62 | 522; 311; 575 | 0 |
| 90 | 35 | 64 | 40,000 | 21,000 | 4.6; 84 | 536; 786; 651 | 0 |

On such a network, give each server two cores for this load. That has not been tried at 1,000 machines.
