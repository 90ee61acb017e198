# Runs on many machines

The figures are in [scale.md](measured-scale.md#on-real-machines). This is what it took to get them, and what is still not understood.

## Telling a stall from a false suspicion

Earlier runs blamed the network for suspicions that nobody could explain. This time each machine logged pings to its peers, a
real-time thread on each core logged when that core had stopped, and the detector thread's state was sampled from `/proc`.
The first suspicion came with no slow ping at all. That led to [the heap's growth](../decisions/garbage-collector.md#a-heap-that-grows), which had looked like a
slow network or a cold compiler. The same bulk load on the same 64 machines then changed no view in 18 minutes, though their memory had by then been
touched once.

## The load was the hard part

| what happened | why | what changed |
|---|---|---|
| A load machine spent four minutes opening 13,000 sessions | It had 16,384 ports, and 11,000 sockets in `TIME_WAIT` for each node. `connect` became slow, so clients thought their nodes late and dialled more | Fewer such sockets are kept |
| After 200 million tasks were loaded, the fleet never started, and the run was lost | Its clients had closed their connections after ten idle minutes. 8,000 on each machine then dialled at once, and their handshakes timed each other out | Each device reads every four minutes while the backlog loads |
| Four of ten load machines gave up on their backlog | Each wanted its last 32 batches answered within 30 s, from the same few saturated groups | The patience is for each answer, and longer |
| A driver would have needed 38 processes for 64 nodes | It allowed each client a socket to every node | Six |

The second was also true of a real process with thousands of clients and little CPU, so a process's clients now share a limit on handshakes.

Percentiles cannot be merged, so each report now has a histogram for every minute. Having every bench poll every node for
failovers does not scale, and the dashboard's survey keeps only 100 events, so on a large cluster the times of faults are given.

## One law for all zones does not scale

With Zipf's law over 2,560 zones, the first has 12% of the load: 47,000 devices on one sequencer, however many machines there are. Ten times a
warehouse is ten or a hundred sites, each skewed within itself, hence `--site`.

## A thousand machines, once

The budget paid for 20 minutes of 1,300 cores. Starting the machines took 10.5 of them and copying the build two more, which left time for one run, with
under three minutes to open the sessions and load. An earlier start had been paid for and lost. The choice was between 1,000 machines that a rehearsal on 30 had shown to be too
small, and about 600 that were large enough. Only the first could show the directory, the map and 400,000 clients at the design's size, so the waits were given up.

The control plane gave no trouble: 900 nodes were ready in 19 s, and no log has an error. The waits were as the rehearsal foretold, but worse by the
odds of 700 starved machines against 21: the longest wait is set by the unluckiest. Whether size adds anything of its own, this run cannot tell. On clusters of this size the tunnels also delay
the first packet to a peer that has been quiet. Some benches began to measure up to 15 s late, before any fault.

The rehearsal did find a fault: [nodes that woke unseated their successors](../decisions/noticing-failure.md#a-healthy-sequencer-that-resigned), two of five. With the fix, none of 73 did.

## What is left

- **Cold claims.** With 200 million tasks, half of an apply thread's time was in RocksDB's `Get`: one for the claimed task, and two to rule out
  a new id. Over half of that was in finding and testing filter partitions. A group does these one at a time, and the busiest read its disk 900 times a second.
  The head of a queue is known in advance, so its tasks could be read ahead on another thread. That [has since been built](../decisions/bulk-load.md#reading-ahead).
- **A fast bulk load leaves its compaction for the devices to wait for.** With wider upper levels and zones that fill in step, 200 million tasks loaded
  in half the time. But the load ended with 23 files in level 0 and nearly twice the store's size on disk, so that enqueues were refused for a moment. With
  2 GiB of cache the node then read its disk 8,000 times a second, against 1,500 in the earlier run, and fell 66 s behind. The two changes were not tried apart,
  and level 0 has since been allowed to grow further. That load also stalled on the 600 MiB heap 45,000 times, against 400. Loads are [now paced](../decisions/bulk-load.md#claims-after-a-load-of-200-million).
- **A restart** spent 6 s before its storage was open, with 1 GiB of log to read from a cold disk, and 3.5 s in its groups' replay.
- **A healthy sequencer resigned.** One machine was starved for 20 s, and kept losing and regaining its links. Its group failed over, and 4.7 s later
  the new sequencer resigned, 0.6 s after it had trusted that machine again. The other three followers suspected nobody else. The group waited under
  half a second. The cause was not found.
- **Batches from many producers.** Fifteen loaders on one saturated group had three of four batches refused, and the last finished 4.5 minutes after the first.
- **One-core nodes suspect each other as they start**, for the first few seconds. In one run of five that cost a handover.
