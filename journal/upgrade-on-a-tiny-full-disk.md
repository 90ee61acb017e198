# After an upgrade on tiny full disks, the cluster does not serve

Found by a model testing the operator's tools. It is open.

**How it showed.** 0.1.0 filled three disks of 300 MiB until it refused enqueues, which left 7 to 43 MiB free on each. After the upgrade no session opened in 90 s,
and in a second run a node was not ready in 120 s. RocksDB's flushes failed for lack of space. Restarted as 0.1.0, a cluster with 25 MiB free on each disk served.
One node on a full disk of 2 GiB upgraded and drained.

**Cause.** Not established. 0.1.0 kept a tenth of the disk free, and this version counts on a quarter. Most likely the replayed log does not fit into what is left.

**What was tried.** It was reproduced, and no fix was attempted. The changelog says to make room before the upgrade.
