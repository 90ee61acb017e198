# Restarts

Topic: Tasks and storage

## The problem

A killed node with 200 million tasks was ready after 9 to 12 s. The target is 6 s, and the goal 3. The backlog is not the
cause: with 2 million tasks and a full log it took as long.

All figures are from a 32-core AMD EPYC virtual machine that was **busy** with builds and tests, at a load average of 14 to 145.
One node with TLS, 64 groups and `-XX:MaxRAM=4g` ran 7b5c2d2 at 30,000 operations a second until its log was 1,056 MiB. It was killed about
5 s after a checkpoint, so with nearly the most to replay. Each trial starts from a copy of that directory, evicted with
`POSIX_FADV_DONTNEED`, and has no clients. The host may have had the files cached.

## Where the time goes

One run each, from the threads' stacks every 8 ms.

| seconds | before | after |
|---|---|---|
| The launcher, the JVM and the command line | 0.5 | 0.5 |
| Reading `node.toml`, mostly loading Jackson and Logback | 0.5 | 0.6 |
| Loading TLS | 1.2 | Beside the scan |
| Loading Netty, which TLS used to do first | | 0.3 |
| Scanning the log | 3.6 | 1.9 |
| `StoreFormat.check`, mostly unpacking RocksDB's library | 0.2 | 0.2 |
| Opening RocksDB | 0.1 | 0.1 |
| The map, the threads and the ports | 0.5 | 0.5 |
| Opening 64 groups, half of it reading their entries since the checkpoint | 0.7 | 0.5 |
| Applying those entries, on four threads | 2.2 | 2.0 |
| In all | 9.7 | 6.8 |

## The scan

A plain loop read the evicted log in 0.4 to 0.9 s, so the disk was not the limit. These are `LogRecovery.scan` alone, with a node's
JVM options, four builds in turn. Each row adds to the one above.

| | wall, s | the thread's CPU, s | MiB allocated |
|---|---|---|---|
| 7b5c2d2, which reads each segment whole | 5.3; 5.1; 5.7 | 5.1; 4.8; 5.3 | 2,818 |
| Blocks of 1 MiB through one buffer (`SegmentReader`) | 2.6; 4.8; 4.9 | 2.5; 4.6; 4.6 | 1,847 |
| Each file's first read is 1 MiB, not its header's 32 bytes | 2.0; 2.0; 2.2 | 1.9; 1.9; 2.0 | 1,880 |
| Entries are not copied | 1.9; 2.0; 2.0 | 1.8; 1.9; 1.8 | 1,023 |

The first guess was the heap, and streaming alone gained little. The second was that reads must be aligned, which did not cure it either.
What mattered was that start-up first reads every segment's header. A loop that does nothing but read shows it:

| before reading the files in blocks of 1 MiB | CPU, s |
|---|---|
| Nothing | 0.55; 0.50; 0.50; 0.33 |
| Reads of 32 and 64 bytes from each | 3.6; 3.4; 3.4; 2.8 |
| A read of 32 bytes, then opening each again | 1.0; 0.3 |
| **A read of 1 MiB from each** | 0.41; 0.42 |

`perf` put 86% of the first two rows in the kernel's `_copy_to_iter`. It shows most when the pages were evicted some seconds before.
This guest gives free memory back to its host, so the likely cause is that a small first read leads to smaller folios, which cost more to fault in again.
That was not proved, and other machines may gain less.

## The whole restart

Seconds from the launcher to `/ready`, three builds in turn, at two levels of other work. Each read 1,076 MiB from the disk.

| | load average 30 to 55 | 80 to 110 | system CPU in the first, s |
|---|---|---|---|
| 7b5c2d2 | 14.2; 11.2; 11.2 | 13.5; 15.1; 13.4 | 6.0; 5.8; 5.8 |
| The new scan | 8.3; 8.1; 7.9 | 9.6; 9.0; 9.7 | 2.3; 2.4; 2.5 |
| And TLS loaded beside it (`LoadingSecurity`) | 6.3; 6.8; 6.9 | 9.9; 7.9; 8.1 | 2.1; 2.5; 2.4 |

So **the target is not met** on this machine. The price of the last row is that a restart with unfit keys is refused only after the log has been read.

A node of three, killed under 15,000 operations a second with an evicted log of 1 GiB, was ready after 7.5, 9.2 and 8.3 s, at a load average of about 55.
Replaying and catching up took 3.7 to 4.1 s of that. All 1.5 million answers were right. 7b5c2d2 was not run that way.

## What was left after that

A start takes about 25 s of CPU, a third of it in the compilers. One run that was held to four busy cores took 12.4 s.

| option | verdict |
|---|---|
| Checkpoints more often than every 5 s | Would shorten the replay, now the largest part, but each writes the busy rows again. Not tried. Cheaper applying helps both. |
| An index for each sealed segment, and no scan of it | Would save up to 1.9 s here, and is the only help on a disk of 250 MB/s or for a log at its cap. But damage would then be found by a lagging replica's read, and stop the node just when it is needed. Not built. |
| Reading segments on several threads | Reading is now 0.5 s of the scan, and indexing must go in order. Not built then; see below. |
| `O_DIRECT` | 0.7 to 2.1 s in the plain loop, so no faster, and it cannot use a log that is still cached. |
| The JVM's ahead-of-time cache, trained on a restart | 8.3 s against 7.7 without, in one run each. It would also need a training run at each installation. |
| Only the first compiler; six compiler threads; eight apply threads | The replay took 1.7, 1.9 and 1.5 s against 1.8 to 2.0, in one run each. Not worth their effects on a running node. |

## The second attempt, on eight cores

Three nodes with TLS ran the warehouse load with 4,000 devices, 2 million tasks and a cached log of 1 GiB. One was held to eight cores with
`-XX:MaxRAM=32g`, and killed under 30,000 operations a second. On the store's old layout it was ready after 11.8 and 9.2 s, at a load average
of about 15, and had used 63 and 49 s of CPU. A restart has two parts:

1. **Until it serves**, 4.0 to 4.5 s, mostly on one thread. async-profiler put 0.9 s in the scan and 1.3 s in loading and linking classes, and the keys took 1.3 s on their own thread.
2. **Applying** all since the last checkpoint, and all that arrives meanwhile. All eight cores are busy: four apply, three compile, and the rest
   goes to ordering and the collector.

So the scan was not the largest part, as had been thought, and a second saved in the first part also leaves 30,000 operations fewer for the second.

### Each change

Each row adds to the one above. Every trial starts from one copy of a killed node's directory, and its peers are idle. The machine was **very busy**,
at a load average of 75 to 92, which adds about half to every time.

| | until it serves, s | until it is ready, s |
|---|---|---|
| Before | 4.94; 5.02; 4.90 | 8.5; 9.2; 8.9 |
| Segments are scanned on four threads, and RocksDB's library is unpacked meanwhile | 4.93; 4.92; 4.80 | 9.1; 9.1; 8.3 |
| Netty is given a parsed key | 4.40; 4.68; 4.33 | 8.7; 8.9; 8.4 |
| Libraries and classes are loaded on several threads (`Preload`) | 4.03; 4.32; 3.73 | 8.1; 8.2; 7.9 |
| The JVM starts with a heap of 32 MiB, not 512 | 4.12; 3.17; 3.93 | 8.3; 6.7; 7.7 |
| Signed jars are last on the class path | 3.66; 3.67; 3.77 | 7.7; 7.8; 7.4 |

At a load average of about 20, the last row but one served after 2.5 to 2.8 s and was ready after 5.0 to 5.4 s, in five runs.

- **The scan** gained nothing by itself. It ended 0.5 s sooner, and the node then waited for its keys. A span never crosses a segment, so each thread makes
  its segment's spans, and only those are indexed in order. Every batch is still checked before the node takes part in anything.
- **The key.** Given PEM text, Netty sets up Bouncy Castle's provider, which computes the parameters of every curve that it knows.
- **The heap.** `java -version` with ZGC took 0.1 s with an initial heap of 32 MiB, 0.45 s with the default for 32 GiB of memory, and 2.3 s with the 3 GiB that the bench
  asks for here. The thread that [claims the heap](garbage-collector.md#a-heap-that-grows) now supplies that memory, on loopback too.
- **The class path.** Three threads first loaded classes hardly faster than one. They were waiting for the lock of Bouncy Castle's jar, in which each looked for its own
  classes while one checked the signature. Four more pairs of runs, at a load average of 35 to 44, gave gains of 0.14 to 0.36 s.
- **RocksDB's manifest.** A store with 5,001 blob files was checked and opened as fast as one with five, in 0.5 to 0.6 s of a new JVM. But the manifest of the several thousand flushes that made them
  had 10 MB, which added 0.85 s. It could reach 64 MiB, so about 5 s after some days. It is now rewritten at 1 MiB, or at a multiple of its live part.
- **The replay's pace.** Sequencers [spread a replay over three seconds](first-failover.md) however short the absence was, which alone would use up the goal. A group may now also add four times its own rate.
  To see it at all, the node ran with only the first compiler. From its first contact to being ready it took 3.3, 3.3, 2.3 and 2.5 s before, and 1.4, 1.7, 1.9 and 1.9 s after. But the load average
  fell from about 65 to 38 in between, so that overstates the gain. With both compilers and 10,000 operations a second, at a load average of 95, there was none.

Under 30,000 operations a second, at a load average of 61 to 94, the node served after 5.0, 5.4, 5.3 and 5.9 s before these changes and 3.5, 4.3, 4.5 and 5.0 s with them. It was ready
after 10.4, 13.8, 15.9 and 20.2 s, against 9.0, 13.8, 16.2 and 16.9. Every answer was right. Those runs show only that a node without spare cores catches up slowly.
At a load average of 38 to 46, without the last row's change, three runs took 7.2, 9.6 and 8.8 s, the last with a profiler. So **the target has not been shown on this machine**.

### Tried, and not kept

These are from the same copy, at a load average of about 20, where the node was otherwise ready after 5.0 to 5.4 s.

| option | ready after, s | verdict |
|---|---|---|
| Only the first compiler | 4.6 | It applies in 4.6 s of CPU and not 7.8, and saves the second compiler's 8.5 s. This is the largest cost left, but no supported way was found to turn that compiler on later. |
| No profiling while the second compiler has a queue (`Tier3DelayOn` of 1 or 0) | 5.2; 5.2; 5.6; 5.0 | No gain |
| Six compiler threads | 5.7; 5.8 | They take the cores from applying. |
| The compiler's speculation left on | 5.5 | No gain |
| Six apply threads | 5.2; 5.1 | No core is free for them. The four are busy to the end, so giving the busiest group more turns would not help either. |
| The JVM's ahead-of-time cache, trained on this restart | 4.0; 4.9 | A real gain, and the next to take. But it needs a training run of about 15 s after each upgrade of viewq or Java, so it cannot be the default, and it has not been tried in a node that runs for long. |
| A scan that allocates nothing for an entry | | Its storage was open 0.05 s sooner, as the mean of four pairs, which is within the noise. It needed a second decoder. |
| Leaving old segments unread until the node serves | | Not built. The scan's 0.6 s now run beside the loading of TLS, which takes longer. It would pay only with an evicted log on a slow disk, and a damaged node would vote until the damage was found. |

Opening the groups takes 0.4 to 0.6 s, half of it to read their entries since the checkpoint. It stays on one thread, since they share the ordering thread's accounts of memory.
