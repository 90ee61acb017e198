# One heap for all groups

Topic: Speed and overload

## The problem

600 clients that each sent legal enqueues of 4 MiB, and claimed them again, killed two of three nodes within seconds. The
nodes had 64 groups and heaps of 600 MiB. Requests did have a budget for the whole node, but nothing after the multicast had.

| bound | was | times |
|---|---|---|
| Deliveries not yet applied; a log's tail; what a follower may be sent unsynced | 1 or 2 MiB, plus one entry of up to 4 MiB | 64 groups |
| An entry read for a replica that catches up, kept until its link had room | 4 MiB | 64 groups and 4 peers |
| The last entry of a log at a restart, which no later one calls stable | 4 MiB | 64 groups |
| A bundle that was sent again | Every 200 ms, whatever its size and however full the link | Each one in flight |
| Bodies being read | A quarter of the heap, in arrays that doubled unseen | |
| Requests for the apply threads, and for other nodes | 32 MiB a thread, and 64 MiB | Whatever the heap |
| A claim | Charged at its own 100 bytes, though it moves 4 MiB on every replica | |

This table comes from reading the code. The runs below show what the changes gained together, and not each line's part.

## What was tried

All runs had three nodes on one machine of 32 cores, whose load from other work was between 25 and 70. Each was made once.

| step | outcome |
|---|---|
| Pools for log entries over the whole node, and paced resends | One node still died; 90 view changes |
| Bodies in direct buffers, refusal before decoding, and a share of their own for large requests and answers | None died; 10 view changes |

The heap was now full of garbage. ZGC logged 400 to 1,400 allocation stalls a node, of up to 650 ms, and some of those stopped
the failure detector. A profile showed 10 GiB allocated in 22 s, spread over a dozen copies of each payload, none of which was
over a tenth. Removing a few copies would not have been enough, so the next runs varied how much was in flight.

| a node's large calls in flight, at three times their size | enqueues served | stalls on the worst node | `outcome_unknown` | a bystander's worst wait, ms |
|---|---|---|---|---|
| 38 MiB, with answers at their own size | 488 | 523 | 68 | 1,003 |
| 38 MiB | 441 | 289 | 121 | 1,736 |
| 19 MiB | 409 | 19 | 61 | 1,016 |
| 19 MiB, and two apply threads instead of four | 396 | 40 | 26 | 494 |
| 19 MiB, and a soft limit of half the heap | 511 | 40 | 24 | 749 |
| **9 MiB** | 464 | 0 | 0 | 402 |

One large call at a time from each node gets as much done as nine. Refusing all others would fail two polite producers, though.
So admission keeps its 38 MiB, and `LargeCalls` has the admitted ones take turns. A burst of 300 claims of 4 MiB then got 55
refusals, where 400 had got 1,025, and the bystander's worst wait fell from 816 to 157 ms.

Looking up workers that held 16 MiB still gave 2,500 stalls, because each answer was built and then dropped for lack of room.
Asking the caller first, with the size of the last such answer, left 36.

## Weighed, and not built

- **Reserving a body's declared length.** A dozen stalled uploads would shut all large requests out for a minute. Bytes are
  counted as they arrive instead, and the largest request is the first to be refused.
- **One window for each pair of nodes**, in place of not reading the links. A group that holds its acknowledgements back would
  use up the others' window, and a receiver would have to trust the sum of its neighbours' windows.
- **Charging each claim for the largest answer.** That would allow about a dozen ordinary claims in flight.
- **Refusing by how full the heap is.** Under ZGC that mostly measures garbage, and it does nothing for a follower.

## Outside the heap

A node with 200 million tasks on a machine of 4 GiB was resident in 2.2 GiB, of which the heap and RocksDB's budget explained 1.1. One node, told that it had 4 GiB, took the warehouse load of 8,000 devices
with 40-byte payloads. Each run was made once, on a busy machine. The first four had 8 million tasks in the layout before hash indexes.

| glibc's arenas | heap, MiB | RocksDB's budget | peak resident | tasks loaded a second |
|---|---|---|---|---|
| The default, 8 for each core | 614 | 512 | 1,952 | 146,000 |
| 4 | 614 | 512 | 1,571 | 134,000 |
| 2 | 614 | 512 | 1,456 | 135,000 |
| 1 | 614 | 512 | 1,423 | 114,000 |
| **4**, with 40 million tasks in runs | 738 | 246 | 1,258 | 107,000, at twice the machine's load |

The JVM's own tracking counted 150 MiB beside the heap in each. The rest was memory that one thread had freed and another could not use. The loading rates are within the noise, except perhaps with one arena, so four were chosen.

RocksDB's cache no longer holds tasks, so half of its budget went to the kernel's cache and to the heap, which now has the hash indexes' filters. One node that sends all of 40 million tasks' operations
needs as many filters as one of five with 200 million. Its peak was not measured with 200 million.

## What is left

A node that catches up applies as fast as it can, and still had 200 to 300 stalls, of up to 270 ms. One of them got it
suspected once more. The cure is to copy payloads less. `AnswerSizes` forgets at a restart, so the first claims after one are
bounded only by the work that one entry may do. With 200 claims of 4 MiB at once after a restart, all were served, but a node
stalled for over 200 ms and was suspected, which changed 4 views.
