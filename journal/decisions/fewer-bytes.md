# Fewer bytes for the disk

Topic: Speed and overload

## The problem

A prototype of the new engine halved the CPU of an operation, but on AMD EPYC hosts its throughput did not rise, and it stalled for 100 ms at a time. The guess was the one disk that five nodes share there.

The guess was right. That disk takes 300 to 370 MB/s of new blocks. The old engine already wrote 404 MB/s at 272,000 operations a second, with a p99 of 52 ms, and reached 314,000 and 30 ms with its data in memory.
The disk is thinly provisioned, so blocks that have been written before take 1.5 GB/s. The log reuses its blocks once it has reached its soft budget. The store's files are always new.

On five machines of their own the disks were [a quarter busy](../measurements/where-the-time-goes.md). So this limits benchmarks on one machine, and servers with small cloud disks.

## Where the bytes go

`viewq bench` has payloads of 200 random base64 characters, and three operations for each task. These are bytes an operation on each node, from one node's files.

| | as made | LZ4 | Zstandard, level 1 |
|---|---|---|---|
| The log, entry by entry | 155 | **102**, at 1.4 ns a byte | 83, at 5.2 |
| The log, batch by batch | 155 | 100 | 79, at 3.4 |
| Results | 117 | **92**, at 1.7, as before | 77, at 5.1 |

The payload is 67 of the bytes in each row. It is in the results again because a repeated claim must return it after its task has finished. Events and finished tasks add about 14.

## What was changed

| change | gain by itself |
|---|---|
| From level 3, the sender compresses each bundle of 512 bytes or more with LZ4 | The disk took 235 bytes an operation and node, not 277. With the data in memory the CPU was 52.4 µs against 53.8, and the rate 444,000 against 428,000. One run each |
| Memtables take blocks of 128 KiB, not 1 MiB | The store's writers took 1.9 µs an operation, against 2.6 to 4.8 in five runs without, on a noisy host. The largest node had up to 130 MiB more |
| Results leave the heap at 192 KiB, not 256 | Not timed. Faults in the larger batches had 0.4% of a node's profile |
| `BlobStart` turns on at the first large flush, not at the mean of several | Not timed. It spares a second compression of at most a burst's first flushes |
| No [rounds of reads](read-rounds.md) from 30,000 requests a second on a node | Within the noise with 4,096 devices: 444,000 against 443,000 in memory, and 328,000 and 275,000 against 298,000 and 287,000 on the disk. A prototype had gained 7 to 19% |

Compression is paid once, and saves five copies, checksums and sends, which is why it costs nothing. Every window and memory bound counts a bundle at its plain size, or a megabyte of zeros would pass them as 4 KB.
A bundle with a preloaded message stays plain, since the peers have those bytes already. The sizes of frames between nodes now depend on how alike the payloads in a bundle are, which shows to someone who can watch those links.

The launcher has `malloc` map every block of 256 KiB or more anew, [to give memory back](heap-follows-live-data.md). So each byte of a memtable was a fresh page, which a virtual machine pays for twice.

**It broke 34 simulated scenarios.** They filled logs and links with payloads of one letter, which now took no room. Their payloads are random now, and their assertions are unchanged.

## Not taken

| option | why |
|---|---|
| Zstandard for results | 15 bytes of about 235, for an estimated 2 µs of 50 |
| Compressing in the log's writer | Five times the CPU, and nothing saved on the links. By batch, reading one group's entries would unpack all groups' |
| Dropping a claim's payload once its session has moved on | It would save 67 bytes of new blocks, the most of any option. But a repeat would no longer get the same answer |
| `O_DIRECT` for the log | In a model of five nodes' writes, a write and its sync took 137 to 161 µs of CPU against 156, and no less time |
| Pacing flushes | In that model, a sync's time, weighted by its length, fell from 3.5 to 1.2 ms. In a cluster the host stole up to 12 cores, and nothing could be told. It needs a rate that follows the load |
| A smaller soft budget, so that the log reuses blocks sooner | It would help only a cluster's first GiB, and shorten the absence that the log alone can bridge |
| Letting the compiler speculate again | The apply thread took 4 to 9% less in two runs. That does not pay for [the first failover](first-failover.md) |
