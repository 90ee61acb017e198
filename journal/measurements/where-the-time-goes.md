# Where the time goes

## The question

On one machine, five nodes and their load share cores and a disk, so it cannot say what a server of its own would wait for.
At Harlow's size, on five machines: how far are loading, the daily peak and saturation from the hardware's limit, and what do the servers do meanwhile?
The smallest cluster that answers has five servers and five load machines, of eight cores each.

## The method

The machines were KVM guests with AMD EPYC cores on shared hosts, joined by tunnels in software. An idle round trip took 2.1 ms, and a sync of 4 KiB 0.2 to 0.6 ms. A disk wrote 290 to 400 MB/s.
The load was `viewq bench --load warehouse --payload 40` in five parts: 40,000 devices on 24,000 Java clients, with TLS. Every answer was right. Each phase ran once.

**The backlog was 30 million tasks, not 200 million.** A server had 24 GiB free, and 30 million tasks claim about 17 GiB of that as room for finishing. The page cache held the whole store.

Each server's threads were measured with `viewq bench --costs-of`, its idle and stolen time from `/proc/stat`, and the time that requests spent in it from `viewq_request_duration_seconds`.

The limits are estimates. Every replica must apply and store every operation, so one server's limit is the cluster's.

| phase | the limit | how it is counted |
|---|---|---|
| Loading | 18 s | The least is 3 µs of a core for a task on each node: eight cache misses, and compressing and writing 100 bytes. The busiest group has a fifth of the tasks, and one thread: 6 million times 3 µs. All 30 million on six cores would take 15 s, and their 6 GB of log and store as long |
| A claim at the peak | 4.5 ms | A round trip to the node, one to a majority, and a sync |
| Saturation | 400,000 a second | With a connection for each device, an operation costs at least 75 µs over five nodes, half of it in sockets and TLS. The tunnels leave 30 of the 40 cores |

## Before the new engine

At `0b560f81`, whose engine is that of 0.4.0.

| | loading 30 million | the peak, 30,000 a second | saturation |
|---|---|---|---|
| Took | **190 s**, 10 times the limit | A claim: **20 ms**, 4 times the limit | **78,000 a second**, a fifth of the limit |
| Half of the load machines; 90%; the last | 123 s; 152 s, for four of five; 190 s | | |
| A claim's median, on the middle and the worst load machine | 21 and 34 ms | 20 and 59 ms | 321 and 444 ms |
| Its slowest 1%, likewise | 129 and 132 ms | 228 and 340 ms | 965 and 1,873 ms |
| The middle server's eight cores: computing in the node | 31% | 24% | 54% |
| Its kernel, sending and receiving for the node | 2% | 4% | 4% |
| Its kernel, for the disk and the rest | 5% | 4% | 6% |
| The tunnel, and interrupts | About 10% | About 16% | About 14% |
| Taken by the host: the middle server; the worst | 7%; 37% | 6%; **50%** | 10%; **47%** |
| Idle | 44% | 43% | 11% |
| Idle with a thread waiting for the disk | 2% | 1% | 1% |
| Its disk was busy for | 24%, at 72 MB/s | 25%, at 19 MB/s | 25%, at 35 MB/s |
| Its busiest threads, in cores | Apply 1.2, store 0.6, collector 0.35, ordering 0.3 | Apply 1.0, clients 0.46, ordering 0.42, collector 0.18 | Apply 2.0, clients 0.8, collector 0.8, store 0.7 |
| CPU of an operation, over five nodes | | 437 µs | 312 µs |

The shares are each the middle one of five servers, so they need not add up to 100%.

**Why the last were last.**

- *Loading:* the last load machine had the busiest zone, with 16% of the tasks, which one thread applies on each replica. Its sequencer was also the server that the host starved. The servers idled for 44% even while all five parts were loading, since batches wait for the slowest replica.
- *The peak:* one server lost half of its cores to its host. Requests spent 79 ms in it on average, and 17 to 23 in the others. It led the busiest group, and its peers called it slow only now and then, so its roles left and came back: 61 view changes in a minute.
- *Saturation:* the servers were busy, and five to seven threads of each waited for a core. Four healthy nodes were taken for silent during the warm-up. One server's disk was also low for 3 s of the 30, and refused enqueues.

**What follows.** The servers mostly compute, and most of that is applying, so each operation must cost less. The tail is a slower machine that keeps its roles, so they must move and stay moved. Neither the disks nor the links were near their limits.

A second run at the peak met a low disk for 36 s, in which enqueues waited for up to 14 s. It is left out of the table. Room for finishing, at about 560 bytes a task, is six times what these tasks take, and is what bounds the backlog on a small disk.

## With the new engine

At `a476efcd`, and then the build above, once each on the same ten new machines and under the newer driver. The backlog was 20 million, so that no disk ran low, and the limit for loading is 12 s. Every answer was right.
A cell has the old build's figure, then the new one's.

| | loading 20 million | the peak, 30,000 a second | saturation |
|---|---|---|---|
| Took | 122 s; **99 s**, 8 times the limit | A claim: 17 ms; **17 ms**, 4 times the limit | 143,000; **136,000 a second**, a third of the limit |
| Half of the load machines; four of five; the last | 64, 72 and 122 s; 70, 83 and 99 s | | |
| A claim's median, on the middle load machine | | 17; 17 ms | 170; 184 ms |
| Its slowest 1%, on the middle one | | 85; 58 ms | 1,172; 947 ms |
| The same, on the worst one | | 137; 75 ms | 1,324; 2,695 ms |
| The middle server's eight cores: computing in the node | 35%; 43% | 20%; 19% | 62%; 60% |
| Its kernel, sending and receiving for the node | 2%; 2% | 4%; 4% | 4%; 4% |
| Its kernel, for the disk and the rest | 6%; 8% | 3%; 3% | 6%; 5% |
| Taken by the host: the middle server, and the worst | 7 and 37%; 6 and 11% | 18 and 25%; 23 and 33% | 4 and 12%; 6 and 11% |
| Idle | 41%; 29% | 38%; 33% | 12%; 12% |
| Its disk was busy for | 23%; 23% | 26%; 28% | 14%; 15% |
| Its apply threads, in cores | 1.2; 1.3 | 0.89; 0.79 | 2.6; 2.4 |
| CPU of an operation, over five nodes | | 349; 346 µs | 198; 203 µs |
| The largest node, GiB | 2.3; 2.6 | 2.5; 2.8 | 3.7; 3.6 |
| View changes | | 28; 63 | 6; 1 |

**At this size the new engine shows no gain, but for loading.** One run each cannot resolve much here. The old build saturated at 78,000 on the first machines and at 143,000 on these, and at the peak one guest took 1.3 cores with the old build and 2.1 with the new, while the other four took less with the new.
But a gain like that [on one machine](the-new-engine.md) would probably have shown.

**Why the last were last.** Loading ends with the busiest zone, as before. At the peak the hosts took a quarter to a third of three servers' cores. The new judge found one of them slow, and later tried it again, which is probably most of the 63 view changes.
At saturation the last was the busiest group's node, in which a request spent 551 ms, against 134 to 190 elsewhere.

## What stands in the way

The servers compute: at saturation five threads of each wait for a core, while the disks are 15% busy. Of a node's 5.5 cores, applying has 2.4, the collector 0.9, clients 0.8, the store 0.9 and ordering 0.3.

Applying so takes 18 µs of an operation on each node, where a small backlog on one machine takes 5. The new engine shortened the path of a task that is hot. With a deep backlog, three queues a zone and 40,000 sessions, little is hot.
A profile of the old build at the peak, in part beside a low disk, gave 13% of a node to looking ids and locks up ahead, and 7% to the collector. Neither has been rebuilt. So the next work should be timed on this shape, not on a small backlog.

## At `9769e088`, on one machine

These are the medians of [three runs](the-new-engine.md#three-runs-each-at-9769e088), with the nodes and the load on 32 cores. Five machines were not run again. The limits are estimates.

| | measured | the limit | how it is counted |
|---|---|---|---|
| Saturation, with a small backlog | 453,000 a second, at 47 µs | 540,000 at that cost | The driver adds 9 µs, and 30 cores can be kept busy. They took 25 |
| One zone | 234,000 a second, on 9.6 cores | About 330,000 | A replica applies a group on one thread, and the rules take [3 µs](../decisions/deep-backlog-reads.md#why-the-rules-were-not-rewritten) |
| The peak, with a million tasks | 308 µs an operation; a claim takes 4.9 ms | 75 µs, so it takes 4 times the limit | As above, with a connection for each device |

The first row cannot be set against the 400,000 above, which is for 40,000 devices and a deep backlog. With 5 million tasks that load reached [146,000 a second at 151 µs](../decisions/deep-backlog-reads.md#on-five-nodes), twice the least cost, in one run of an earlier build.

What stands in the way now:

- **With a small backlog, CPU.** [The disk costs a seventh](what-saturation-waits-for.md) of the rate. Applying is over half of the nodes' time, and four fifths of it is done on all five. In the other threads no method has 2% of a node.
- **With a deep one, reads and the collector.** [A read of RocksDB costs 70 µs](../decisions/deep-backlog-reads.md#what-stands-in-the-way), and the collector takes an eighth of a node. Rewriting the rules would save only about 2 µs of a follower's 14.
- **At the peak, nothing is warm.** A group's turn has one or two messages, and a connection one request. Each cheaper way to order [adds a millisecond to save 30 to 40 µs](../decisions/beat.md).
- **On many machines, the slowest host.** [Among 500](a-thousand-machines.md) a claim took 15 ms against a limit of 8, while the middle server idled for 1.7 of its four cores. Ten starved load machines made the tail. The wait that may be viewq's own comes with each new map, and its cause is not known.

## The release, on five machines

At `79a87aab`, with [hosts that took up to half of a machine](five-machines-for-0.5.md#eight-cores-on-other-hosts), 28 million tasks loaded in 131 s. The middle load machine was done in 80 s, so the busiest zones still set the end.
In the first run on eight cores, a server at the peak gave about 2 cores to the node, 1 to the tunnels and 1 to its host, and had 3 to 4 idle. Of the node's, applying took 0.8, ordering 0.4 and the clients' threads 0.35. Saturation was not measured again.

## The targets of 0.5.0 that stay missed

Two settings changed after `9769e088`. [Shorter rounds and more syncs](../decisions/beat.md#back-to-18-ms) take 0.7 ms off a write's median at the peak, for more CPU. [Six batches in flight](../decisions/bulk-load.md#six-batches-in-flight) load about a third faster.
`import` proved [no slower than in 0.4.0](every-verb-beside-0.4.md#bulk-loads). The ratios to 0.4.0 below are from before those changes. [The manual](../../docs/reference/performance.md) has the release's figures.

| measure | target | reached | the cause, as measured | designs tried |
|---|---|---|---|---|
| `bench/compare`, 64 queues | 2.5 | 1.6 to 2.0 | The load and the nodes keep 25 of 32 cores busy. The target leaves the nodes 26 µs, and applying alone takes 20 | [No window, gathering, time slices, and groups that keep their thread](what-saturation-waits-for.md); [a beat](../decisions/beat.md); [other collectors](../decisions/garbage-collector.md) |
| One queue; `--zones 1` | 3; 2 | 1.7; 1.74 | Every replica applies the group on one thread, which is busy for 84% of the time at 3.9 µs an operation. Admitting and answering are already shared among all five | [Loading rows ahead](../decisions/applying-from-bytes.md), which stays; [shorter turns, and no hedging](what-saturation-waits-for.md#three-more-tries). The compiler's speculation gains a tenth, and slows failovers |
| CPU at saturation | 0.5 | 0.58 | Applying is over half, and is done five times. The profile is flat | The same; and [an estimate for a rewritten core](../decisions/deep-backlog-reads.md#why-the-rules-were-not-rewritten) |
| CPU at 30,000 a second | 0.55 | 0.81, and now more | Each request finds its connection and group cold, and a tenth of a node is the kernel's switching and waking of threads. Larger batches save CPU only by making claims slower than in 0.4.0 | [Rounds, paced syncs and a beat](../decisions/beat.md), of which the longer round was undone; groups that keep their thread, for 2.5% |
| The same over HTTP | 0.6 | 0.92 | [HTTP's own parts are under 7% of a node](../decisions/http-cost.md#how-much-is-https-own). The rest is the row above, and four requests in five arrive at a follower | JSON straight into a frame, which stays. Nothing more was tried |
| Loading | 1.5 | Not timed in turn | The pace held it to 270,000 a second with half the cores idle. Without pauses and with twice the room it reaches only 373,000, with 10 cores idle and 4 taken by the host | [Five other paces, and no slices](../decisions/bulk-load.md#six-batches-in-flight) |
| Events over HTTP | 1.5 | 1.1; 1.23 for the node alone | The reader's parsing is half of the time. A page asks 64 groups for 16 events each | [A kept block, and a parser by hand](../decisions/events-as-bytes.md#over-http-profiled), which together reach about 1.4 |
| A warehouse follower's time; its bytes | 0.5; 900 | 0.7 to 0.95; 1,395 | Of the apply thread's bytes, 16% are the benchmark's reading of its log, 11% blocks read for cancels and updates, 10% write-backs and 8% the task itself. The rest is dozens of small objects | [Rows as objects](../decisions/rows-as-objects.md), and [applying from bytes](../decisions/applying-from-bytes.md). Nothing more: at this rate the collector takes under 3% of a node |
| 40 million tasks, with a cold cache | 0.6 | Not measured at `9769e088` | [A read of RocksDB costs 70 µs](../decisions/deep-backlog-reads.md#what-stands-in-the-way) | A filter of stored keys, and blocks that go ahead, which both stay |
