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
