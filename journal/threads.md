# Thread layout

## Problem

At 30,000 operations a second a node took three cores, mostly for system calls and wake-ups on tiny
batches ([first-version.md](first-version.md)). Each group was tied to one of four apply threads, and every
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

## Not built

- Applying on the client threads would save two of ten wake-ups. But a stalled disk would then silence `/live`,
  the inspection pages and the timeouts.
- Sending at once to only two followers, and to the others every few milliseconds, would halve the system calls.
  But each write would wait for the slowest of three disks, and not the third fastest of five.
