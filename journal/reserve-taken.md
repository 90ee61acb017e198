# A drain stops if another program takes the reserve

Known from the design, and fixed only for small disks.

Nothing is acknowledged before it is written, and a claim or a completion must be logged and its result stored before any task's space comes back. So with no space there can be no drain,
and the question is only whether a node can keep space from other programs. These ways were weighed.

| way | why it does not close this |
|---|---|
| Hold the reserve as a file, and free it as needed | RocksDB writes only new files, so the space must pass through the file system's free pool, where a program that is still growing takes it. It would help against one that has stopped, at the price of a disk that looks a quarter fuller. |
| Write into files that are allocated ahead | The log does. RocksDB has no such mode. |
| Keep results only in memory and the log until there is room | The log cannot be trimmed until the store has saved, so it fills after a few MiB. |

Only the file system can set space apart: a partition, or a quota on the other program. Nothing is lost meanwhile, and the drain goes on once there is room.
[full-disks.md](full-disks.md) has a drain that lived on what the log gave back.

A user's or group's quota on the node itself is the same case, and does not show in the free space. The log waits it out. RocksDB resumes by itself only after ENOSPC, so the node stops.
With EDQUOT injected into the store's writes, all three nodes of a cluster stopped and named the quota, and had every task at their next start.

## A spare on small disks

A model later built a part of the first way. On a disk of up to 2 GiB, `store/headroom` also holds an eighth of the reserve's size, and frees it once there has been no room for 10 s. Three disks of 512 MiB had 2,000 tasks, with one run each:

| the other program | finished in a minute before | now |
|---|---|---|
| Stops at the full disk | 0 | All, the first after 9 s |
| Keeps taking what is freed | 0 | 0 |

It costs 3% of such a disk. A larger one gets no spare: it would need up to 512 MiB, which every node that shares it would write as it starts. The test is `aSmallDiskFreesItsSpareOnceTheOtherProgramHasStopped`.

`FullDiskTest.tasksCanBeClaimedAfterAnotherProgramHasTakenTheReserve` is expected to fail.
