# Huge pages for ZGC's heap

Topic: Speed and overload

## The problem

A node's profile is flat, and most of it is waiting for memory. In a virtual machine a miss in the address cache walks two page tables, and a heap of 1 GiB has 262,144 small pages.
ZGC's heap is shared memory. Linux leaves huge pages off for that by default, so the JVM's option does nothing for it, and [earlier](apply-path.md#what-was-not) [tries](garbage-collector.md) changed the collector to get them.
Those gained nothing, and the guess was that the host backs its guests with small pages. That guess was wrong: the other collector's own cost had probably hidden the gain.

A C program that follows a random chain through 1 GiB of shared memory showed it. A step took 298 and 305 ns, and in huge pages 159 and 157.

## Options

| option | verdict |
|---|---|
| Tell operators to set `shmem_enabled` to `advise` | It needs root on the host, and most nodes would run without it. |
| Collapse the ranges that ZGC has mapped, as the heap grows | It would copy memory that is in use just when the load has risen. Not built. |
| **`MADV_COLLAPSE` on each 2 MiB as the node claims it** | Chosen. Any process may ask for that since Linux 6.1, and the node [claims its heap ahead of need](garbage-collector.md#a-heap-that-grows) anyway. After a refusal it claims small pages, as before. |
| **`-XX:+UseTransparentHugePages`** | Chosen too, for the compiled code. A node then has 36 MiB of other huge pages. |
| Huge pages for `malloc` | Not tried. A node with ten million tasks is within 80 MiB of its aim. |

Collapsing 1,300 MiB took 2.6 s on a busy machine, on a thread that nothing waits for. A node that stops claiming, because half of the machine's memory is in use, has small pages for the rest.

## What it gained

The two were not timed apart. Both tables are from a busy Xeon, with one run each, made at the same time.

| `scripts/bench-apply -Dshape=warehouse -Dbacklog=1000000`, with its heap collapsed by a throwaway wrapper | a follower's apply thread, µs | all its threads |
|---|---|---|
| Small pages | 14.05 | 20.7 |
| Huge pages | 12.47 | 19.1 |

In one cluster under the warehouse load at 12,000 a second, two nodes had huge pages turned off with `prctl`. The others had over 99% of their heaps in them.
The nodes' shares of the clients differ, so this only suggests a gain.

| cores | all threads | apply | ordering | client |
|---|---|---|---|---|
| Small pages | 1.36; 1.35 | 0.39; 0.38 | 0.39; 0.39 | 0.29; 0.29 |
| Huge pages | 1.44; 1.12; 1.14 | 0.40; 0.31; 0.30 | 0.37; 0.35; 0.34 | 0.40; 0.19; 0.19 |

On a quiet EPYC at saturation, this and four smaller changes [together](saturation.md#all-together) saved only 4% of the CPU, and raised no throughput.

Not measured: a machine whose memory is so fragmented that the kernel must compact it for each page, and ARM.
