# Old data is left to a frozen copy of 0.4.0

Topic: The cluster

A hundred branches kept the meanings that log entries had in four earlier releases, and any rebuilding of the state machine would have had to keep them too. They are gone. A node whose data is from before level 2 executes a checked-in 0.4.0 in its place, and a restore passes old groups through 0.4.0's repairs in a child JVM. Users at level 1 pay with one more command and one more rolling restart.

## Why not convert offline

A store can be converted by itself, but a log's tail cannot: one node does not know which of its entries are committed. Only a running cluster of the old meanings can settle that. A backup has no tail, so it is converted offline.

## Deciding at the start

| option | outcome |
|---|---|
| Read the store and the log without changing them, before each start | Not built. It needs a second reader of the log, which must agree with recovery on truncated and moved entries, and it reads the log twice |
| Go by a mark that this release leaves once it has checked a disk | Not built. A node may go back to 0.4.0, which knows no mark, and then copy an old log |
| Go by the level alone before any file is touched; at level 2, open the storage as usual and then look | **Chosen.** At level 2 a node may go back to 0.4.0 after any start, so an aborted start is nothing new. At level 3 the log is not read again |

The first plan went by the node's own files only. That fails for a host that is installed afresh from the files of an old `init`: they say level 1, 0.4.0 runs, and a cluster at level 3 refuses it for ever.
Starting this release and switching at the first map of level 1 fails too, since a blank replica of the directory replays old maps in a cluster that is long past them. So such a node asks its peers by their hellos, once, and old maps count as level 2 from then on.

## Executing, not supervising

As a child, 0.4.0 would leave an idle JVM behind, and SIGKILL or SIGSTOP would reach the wrong process. `execv` keeps the process id, the output and the options.
The JVM does not mark its own sockets close-on-exec. With a JMX port among the options, 0.4.0 then died of "Port already in use", so all descriptors are marked first.

## Backups

Each old group is piped through a child as snapshot chunks, into a scratch store and out again. Repairing the node's new store in place would save that copy, but 0.4.0 would have to open whatever store later releases write. The chunks are a format that must last anyway.
The child is compiled against the frozen jars, so a mismatch shows in the build.

## What was nearly wrong

- An old disk at level 3 is set aside automatically. But `viewq recover` can load a copy that was set aside at level 1 into a *current* disk, whose next start would then have set everything aside. Such a copy is now refused, and a disk whose own map is at level 3 is never set aside for this.
- This release's `recover` needs level 3, and a group without a majority cannot rise to level 2. A cluster that had lost disks before its upgrade was thus stuck, with no command of 0.4.0 at hand. Hence `viewq 0.4.0 COMMAND`.
- `--without-sites` looked like a leftover of level 1. But 0.3.0's backups cannot tell a site that was being added from one that was left out, so without it some whole backups could not be restored. It stays, as do the commands' readers of old nodes, which `can-stop` and `backup` need before the upgrade.

## Costs

The archive has a second set of libraries, 85 MB unpacked. They are 0.4.0's own versions, but for Netty, whose 4.2.22 has security fixes.
