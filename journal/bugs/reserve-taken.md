# A drain stops if another program takes the reserve

Topic: Full disks

Known from the design, and still open.

Nothing is acknowledged before it is written, and a claim or a completion must be logged and its result stored before any task's space comes back. So with no space there can be no drain,
and the question is only whether a node can keep space from other programs. These ways were weighed.

| way | why it does not close this |
|---|---|
| Hold the reserve as a file, and free it as needed | RocksDB writes only new files, so the space must pass through the file system's free pool, where a program that is still growing takes it. It would help against one that has stopped, at the price of a disk that looks a quarter fuller. |
| Write into files that are allocated ahead | The log does. RocksDB has no such mode. |
| Keep results only in memory and the log until there is room | The log cannot be trimmed until the store has saved, so it fills after a few MiB. |

Only the file system can set space apart: a partition, or a quota on the other program. Nothing is lost meanwhile, and the drain goes on once there is room.
[full-disks.md](../decisions/full-disks.md) has a drain that lived on what the log gave back.

A user's or group's quota on the node itself is the same case, and does not show in the free space. The log waits it out. RocksDB resumes by itself only after ENOSPC, so the node stops.
With EDQUOT injected into the store's writes, all three nodes of a cluster stopped and named the quota, and had every task at their next start.

## A spare on small disks

A model later built a part of the first way. On a disk of up to 2 GiB, `store/headroom` also held an eighth of the reserve's size, and freed it once there had been no room for 10 s. Three disks of 512 MiB had 2,000 tasks, with one run each:

| the other program | finished in a minute without it | with it |
|---|---|---|
| Stops at the full disk | 0 | All, the first after 9 s |
| Keeps taking what is freed | 0 | 0 |

It was undone. It cost 3% of such a disk, and could not serve a larger one, which would need up to 512 MiB. A model testing it found that claims of 20 tasks were still refused, so only single claims drained the disk.
It also ended a full disk after 10 s, so a script that needs a store's writes to wait for longer could no longer set its trigger up.

`FullDiskTest.tasksCanBeClaimedAfterAnotherProgramHasTakenTheReserve` is expected to fail.
