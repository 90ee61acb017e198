# After an upgrade on tiny full disks, the cluster does not serve

Found by a model testing the operator's tools. It is open.

**How it showed.** 0.1.0 filled three disks of 300 MiB until it refused enqueues, which left 7 to 43 MiB free on each. After the upgrade no session opened in 90 s,
and in a second run a node was not ready in 120 s. RocksDB's flushes failed for lack of space. Restarted as 0.1.0, a cluster with 25 MiB free on each disk served.
One node on a full disk of 2 GiB upgraded and drained.

**Cause.** Most likely the replayed log does not fit into what is left. 0.1.0 kept only a tenth of the disk free, and went on in memtables of up to 128 MiB when its flushes failed.
In a third run it left logs of 71 and 72 MiB on two disks with 6 and 1 MiB free. This version sizes its memtables by the disk. After the upgrade RocksDB stopped writes
because they could not be flushed, and both nodes were taken for stuck. It depends on where 0.1.0 stopped: a run with 17 to 54 MiB free opened sessions.

**What was tried.** It was reproduced, and no fix was attempted. The changelog says to make room before the upgrade.

**Test.** `FullDiskTest.anUpgradedNodeReplaysMoreThanItsDiskHasRoomFor` is expected to fail. It shows that stop in one store, with a filler in place of the files of 0.1.0. It runs no upgrade.
