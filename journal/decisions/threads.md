# Thread layout

Topic: Speed and overload

Pacing was taken up again, in another form, in [reading clients in rounds](read-rounds.md).

## Problem

At 30,000 operations a second a node took three cores, mostly for system calls and wake-ups on tiny
batches ([first-version.md](../measurements/first-version.md)). Each group was tied to one of four apply threads, and every
delivery woke its thread.

All figures are from five nodes on one 32-core virtual machine, under `./viewq bench --rate 30000`, one run
each unless more are given. The host had other tenants, and p99 varied by a factor of two between equal runs.

## Pacing

The first guess was that a least time between a thread's passes, like a network card's interrupt
coalescing, would remove most of the cost.

| least gap: ordering, apply, µs | client, apply threads | cores of all five | claim p50, ms |
|---|---|---|---|
| none | 4, 4 | 16.4 | 2.5 |
| 150, 150 | 4, 4 | 14.9 | 2.7 |
| 300, 300 | 4, 4 | 13.6 | 3.4 |
| none | 1, 2 | 13.0 | 2.3 |
| 200, none | 1, 2 | 10.9 | 2.5 |
| 200, 200 | 1, 1 | 8.2 | 3.1 |

It was mostly wrong: a sixth of the CPU cost a third more latency. Fewer threads saved as much at no cost in
latency, but the apply threads are what limits throughput.

## Threads that join in

So each group became a strand that any apply thread may run. One thread serves all while it keeps up, and
another is woken when a turn has waited 250 µs. Deliveries that nobody on the node waits for, four in five,
gather and wake nobody. The fixed layout is commit 6d12b75.

| | cores of all five | apply, ordering, client threads of one node | claim p50, ms |
|---|---|---|---|
| fixed layout, 4 client threads | 14 | | 1.8 |
| strands, 4 client threads | 11.4 | 1.00, 0.84, 0.73 | 2.3 |
| strands, 2 client threads | 10.1 | 0.69, 0.79, 0.53 | 1.9 |
| strands, 1 client thread | 11.0; 10.7 | 0.91, 0.85, 0.51 | 2.5; 3.1 |
| the same, ordering paced to 200 µs | 9.6 | 0.81, 0.57, 0.45 | 3.8 |
| the same, 400 µs, and 600 µs before a helper | 8.6 | 0.74, 0.47, 0.47 | 4.3 |

Chosen: strands, two client threads and no pacing. At saturation two client threads used under half a core
between them. Strands also let a hot group have a thread to itself, and keep a cold read from holding up
other groups.

## Where a claim's time goes

Timers on each hand-over, on one node, in microseconds, with even load on 64 zones:

| step | p50 | p99 | p99, with the data in memory |
|---|---|---|---|
| waiting for an apply thread, twice | 60 | 940 | 870 |
| apply thread to ordering thread | 40 | 250 | 190 |
| multicast to delivery | 1,120 | 2,590 | 770 |
| of which one `fdatasync` | 350 | 1,250 | 0 |
| apply thread to client thread | 40 | 1,110 | 700 |
| all, in the server | 1,520 | 4,890 | 2,620 |

The median is the disk, which five nodes share: a message waits for the sync before its own. The tail is as much
the scheduler's. The kernel's statistics showed the apply, client and log threads runnable but not running for a quarter
of each second, on a machine with 20 idle cores, while the busier ordering thread never waited. That kernel packs
light threads onto few cores. A third of the ordering thread's time is `sendto`.

## Small gains that were not taken

| experiment | result |
|---|---|
| Hold the links' output while a sync is under way, for up to 600 µs, so that appends travel with acknowledgements | The ordering thread fell from 0.85 to 0.68 cores, and all five nodes by 3 to 9%. The median rose by 0.4 to 0.5 ms in two of three pairs. |
| Ask the kernel for 100 µs time slices (`sched_setattr`) | p99 was 5.5 against 6.5 ms in one pair, which is within the noise. |
| Protobuf's full runtime in place of the lite one | 572,000 against 551,000 operations a second, and 258,000 against 249,000 on one queue. Android needs the lite one. |

## One hot queue

One strand applies all of a group's operations, and on the sequencer's node it also admitted and answered them, which was
53% of its time. A client with 256 operations under way in a group now deals its sessions over the five replicas.
`bench/compare` went from 154,000 and 171,000 operations a second to 235,000 and 249,000.

## A second attempt on 30,000 a second

A profile of one node had the ordering thread at 0.6 to 0.8 cores, the apply threads at 0.5, the client threads at 0.4
and the log's writer at 0.2. Sleeping, waking and sockets were a third of the first, a fifth of the second and over half of
the third. The rest is the protocol's own work, on one operation at a time and with cold caches: each of 64 groups
has only 470 a second, so nothing is batched. A pass already makes one write for each peer, with the appends and the
acknowledgements of all groups in it.

These are from `bench/compare --workloads fixed_rate` on an otherwise idle machine, one run each unless more are given.
Commit 7fdda0a has the changes.

| change | CPU-s per million | claim p50, ms | p99 |
|---|---|---|---|
| None | 356; 350; 344; 344 | 1.95; 1.88; 1.85; 1.87 | 6.8; 7.3; 7.4; 7.2 |
| The whole heap touched at the start | 336; 342; 340 | 1.78; 1.89; 1.89 | 6.5; 7.3; 7.3 |
| The data in memory, while the host was busier | 409 | 1.54 | 7.3 |
| No checkpoint during the run | 327 | 1.87 | 5.4 |
| One client thread | 321 | 1.77 | 7.0 |
| A client thread takes the turn itself, if the strand is free | 339 | 1.75 | 6.7 |
| Two followers hear at once, and the other two every 2 ms | 347 | 2.45 | 9.2 |
| The last, no checkpoint, long runs on followers, and the ordering thread takes turns too | 279 | 1.93 | 7.2 |

None was kept.

- **Fewer followers on the fast path** was expected to halve the system calls, since each node then had two busy links
  and not four. The CPU stayed the same, and each write waited for the slowest of three disks.
- **Fewer hops** saved 0.1 ms. A stalled disk would then silence `/live`, the inspection pages and the timeouts.
- **All of it together** is still 1.7 cores a node, and puts the store on the thread that orders messages.
- **Rarer checkpoints** would be paid for at each restart.
- **Direct writes to the log** were timed in C, with five processes that each appended 3,000 bytes at a time. A sync's median
  was 248 and 287 µs through the page cache, 252 and 266 with `O_DIRECT`, and 260 and 277 with `O_DSYNC` too.

The tail is not the disk's, since it is as long without one, nor the heap's first touch. A quarter of it goes with
checkpoints. The likeliest reason for both is this guest's kernel, which packs light threads onto few cores and ticks
every 4 ms, so that they wait behind any thread that computes for long. That was not proved.
