# Why saturation got slower than in 0.2.0

Topic: Speed and overload

## The problem

`./viewq bench --warmup 22s --duration 6s` gave 274,000 to 290,000 operations a second, and 0.2.0 gave 309,000 to 349,000. The aim was 1.5 times 0.2.0's.
Both keep about 21 cores busy, at 78 and 64 CPU-µs an operation. So I took the cost of an operation for the limit. [The result](#all-together) does not confirm that.

## Where the CPU goes

One profile of each, on a Xeon that was busy with other work, and busier for the newer build. So only the shares can be compared.

| cores for each core that applies | 0.2.0 | 932b38d5 | why |
|---|---|---|---|
| Compiler, with its ended threads | 0.13 | 0.70 | More code, and none of its branches left out. A starved compiler also finishes later |
| Collector | 0.02 | 0.14 | [A heap of 1 GiB](heap-follows-live-data.md) instead of nearly 4 |
| Flushes, compactions and the store's writers | 0.10 | 0.24 | Zstandard is a third of it. Until flushes have been large for a while, events and finished tasks are compressed twice |

The apply threads have the same shape in both, but for events, which take 6% of them. No method has over 6%. So the added CPU is the price of events and of a node with under half the memory, and it is spread over four kinds of thread.

## What was kept

A follower in `scripts/bench-apply`, each pair at the same time, once. The second and third changes ran together, but on different threads. Every run reached the digests of the build that wrote the log.

| change | gain by itself |
|---|---|
| [Huge pages](huge-pages.md) | Applying took 12.5 µs instead of 14.1 in the warehouse's shape. |
| Zstandard at level 1 | Flushes and compactions took 3.4 µs instead of 4.0 there, and 2.6 instead of 3.1 for a loaded task. The bytes on disk are the same. |
| A write's batch has its size from the start | The writers took 0.85 µs instead of 0.93, and 0.26 instead of 0.34 in the plain shape. |
| `FreqInlineSize=150`, `InlineSmallCode=1500` | The optimising compiler took 7.1 s instead of 13.8 in the plain shape, and 10.9 instead of 15.2 in the warehouse's, in runs a minute apart. Applying took about 1% longer, and allocates 4% more. |
| The store is asked every 10 ms whether it is behind, and an operation reads the clock twice on its way out and back instead of seven times | Not timed. Each was 1.1% of the apply threads' samples. |

## All together

The command above, on 32 cores of an AMD EPYC that ran nothing else, twice each in turn. The nodes had their huge pages.

| | operations a second | CPU-µs an operation | CPU-seconds that the host stole |
|---|---|---|---|
| Before (5d61b669) | 269,000; 261,000 | 80.5; 84.0 | 12; 18 |
| After | 264,000; 261,000 | 78.4; 78.9 | 27; 30 |

**An operation costs 4% less, and throughput has not risen. The regression stays.** The host stole twice as much from the newer build, which may hide a small gain.
But servers and driver use only 25 of the 32 cores, so something beside CPU may also set the rate. That was not found. The next step is to time where a request waits, in both releases, on a quiet machine.

The same pair under the warehouse load was spoiled by a noisy host. A bulk load's rate was not compared.

## What was not

| option | finding |
|---|---|
| Level 1 for all tables | Flushes took 2.1 µs instead of 0.9. At any positive level RocksDB gives LZ4 its slow method. |
| `FreqInlineSize=100`, `InlineSmallCode=1000` | Compiling took 8.1 s instead of 15.9, but applying 3 to 6% longer. |
| No unrolled or vectorised loops | Compiling took 13.7 s instead of 15.9. Its cost to TLS was not measured. |
| A fixed tenuring threshold | At 0 and 1 the collector took 2.4 and 2.3 µs, and at 2 it took 1.6. Left alone it took 1.3 to 2.1, since a run has only a few collections. |
| Prefetching further ahead of allocation | 5.21 µs against 5.23. |
| No trap limits | 4.83 µs against 5.23. They are there for failovers. |
| More room for garbage at high rates | Not built. A bulk load allocates as fast, so it would raise the memory of a node with ten million tasks past its aim. |

## One queue

`--servers 3 --zones 1` on 12 busy cores, once each and minutes apart: 83,000 operations a second for 0.2.0, and 82,000 with huge pages but none of the rest.
In both, the group's turns fill nearly a core on every replica. In the newer, the state machine has about half of that, decoding 5%, and taking in and answering the replica's own requests a third.

## Why 1.5 times is out of reach

On the same 21 cores it needs 43 µs an operation, which is what remains of the 78 if applying costs almost nothing. Five replicas each follow a dozen chains of objects for an operation, and no single chain is worth more than a few percent.
The design that would do it is still [sessions and tasks in flat arrays](apply-path.md#what-is-left-now). One queue also needs its replies built on other threads.
