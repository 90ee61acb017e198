# A wrong data path after an upgrade founded an empty cluster

Topic: Old, damaged and misplaced disks

Found by a model testing the operator's tools.

**How it showed.** A cluster of 0.1.0 was upgraded and started with its data disks not mounted. The nodes waited, as they should.
After a reboot they founded an empty cluster there, and a held pallet went to a second robot. A power cut during the conversion
of the store led to the same, and so did a reboot before the very first start.

**Cause.** 0.1.0 kept no `founded.toml`. The only sign that a node had served was the witness of 0.1.0 in `/dev/shm`. The node kept
what that showed in memory alone, and a reboot clears both.

**Fix.** `init` now writes `node.toml` in version 2. A first node whose file has version 1 takes every group for founded, at every
start. Nothing has to be written down first, so no crash, read-only directory or order of steps can lose the fact, and the look at the
witness is gone. The node does so also if it has a `founded.toml`, because the build 6ff92d9 wrote empty and partial ones in just this case.

Two files of version 1 are exempt. One with the digits of another locale could never be read, so its node has not served. And in a cluster
made `--for-restore`, rows on the disk show that the path is right. A node that such a restore left out has no rows, and looks just like one of a
standby that has served and is now on a wrong path. So it begins no founding, but [lets the restored nodes begin one](left-out-node-vetoed-a-restore.md).

**Cost.** A cluster that an earlier `init` made, and that has never served, waits until `version = 2` is set by hand. Its files and empty
disks are the same as those of one that has served, so nothing else could tell them apart. The log says what to do. Earlier builds
cannot read the new file, so `viewq bench` lets another build write its own cluster.

**Tests.** `NodeTest.aClusterOfAnEarlierReleaseFoundsNothingAtAnyStartOnAWrongPath`, `FoundingRecordTest.aRecordThatBeganLateForbidsEveryFounding`
and `ConfigTest.onlyAFileThatAnEarlierReleaseCouldStartFromMayHaveServed`.
