# Restarts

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

## What is left, and what was not done

A start takes about 25 s of CPU, a third of it in the compilers. One run that was held to four busy cores took 12.4 s.

| option | verdict |
|---|---|
| Checkpoints more often than every 5 s | Would shorten the replay, now the largest part, but each writes the busy rows again. Not tried. Cheaper applying helps both. |
| An index for each sealed segment, and no scan of it | Would save up to 1.9 s here, and is the only help on a disk of 250 MB/s or for a log at its cap. But damage would then be found by a lagging replica's read, and stop the node just when it is needed. Not built. |
| Reading segments on several threads | Reading is now 0.5 s of the scan, and indexing must go in order. Not built. |
| `O_DIRECT` | 0.7 to 2.1 s in the plain loop, so no faster, and it cannot use a log that is still cached. |
| The JVM's ahead-of-time cache, trained on a restart | 8.3 s against 7.7 without, in one run each. It would also need a training run at each installation. |
| Only the first compiler; six compiler threads; eight apply threads | The replay took 1.7, 1.9 and 1.5 s against 1.8 to 2.0, in one run each. Not worth their effects on a running node. |
