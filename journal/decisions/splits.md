# Splits: cloning a group

Topic: The cluster

## Problem

A zone with state could never leave its group. Runs, results, tokens and deadlines are numbered by the group, so moving a zone into an existing one would rewrite them all. A clone keeps every number valid.
A zone with 5 million tasks and 5,000 operations a second must move with a longest wait of 500 ms, and with other zones' p99 within twice normal.
This entry is about the clone. [Ownership and the commands](moving-zones.md) and [backups](backups-around-a-split.md) have their own.

## The rows

| option | verdict |
|---|---|
| Restore a snapshot under the child's number, and have a second `StateMachine` replay the log onto it | The first design. It doubles the cost of applying, holds the log back, and needs a second reader of it that survives crashes. Not built. |
| A RocksDB checkpoint of hard links at the entry | All groups share one RocksDB, and each key begins with its group. The child would need a database of its own, with all other groups' rows and a second memory budget. Not built. |
| A frozen base that both share, each with an overlay | It needs no copy ahead. But every look-up, cursor, range deletion and snapshot would need a second layer. Not built. |
| **Mirror the parent's writes in the store** | Chosen. `Mirrors` adds each write to both key spaces in one batch, and copies the older rows between writes. Nothing above the store knows. |

**The copy is only a speed-up.** A fork that finds none makes it on the spot. Had the copy been required, it would have had to outlast restarts and snapshots,
and three disks that were wiped and rebuilt in turn between the decision and the entry would have left no copy at all.

One batch takes the parent past the entry and creates the child, so no crash parts them. The child's replica starts only after a flush, since a journal that begins after its store looks like a damaged disk.

## The votes

| option | verdict |
|---|---|
| Found the child from a `Seed`, as after a restore | A founding needs every replica, so one crash at the entry stops the zones. |
| Seat the parent's voters, and let a replica that passed the entry by snapshot start blank | The first design. An absence then counts as a lost disk. With three replicas, one absence and one real loss need an operator, which the parent would not. |
| **Let each replica inherit its tenure** | Chosen. The child at the entry is the parent at the entry, with the same voters and the same laggards. The flush rules did not change. |

A vote says that a replica has forgotten nothing. One that has never run has forgotten nothing, even with an empty log, so it takes up its seat from any peer's stable view.
That holds only once, so the parent's state record lists the children that have had its tenure.

Votes do not put the state on a majority of disks. A majority holds the entry, but B may crash before it learns that the entry is stable, while C passes it by snapshot. B then returns to a snapshot too, and only A has the child.
So a replica now delivers what its own log shares with a snapshot before it installs that. Refusing the snapshot until the child serves was the other way, and it deadlocks after one wiped disk.

The child also inherits the running clock. Without that it began as after a restart of all replicas, and every lease got 30 s of grace. That still happens if the parent changes its sequencer just at the entry.

## Recoveries

| what is left | outcome |
|---|---|
| A parent from before the split, and a child that the map does not show as founded | The parent forks again, in its new era, which outranks any first child. |
| Such a parent, and a child that has served | The parent gives the zones up. A second true fork would outrank the living child without anybody's consent. |
| The same, but the child's disks are lost too | At first the parent then purged the last copy of the tasks. It now leaves a clone that counts as a backup: its epoch is the lowest, it seats nobody, and only `viewq recover` goes on from it. |
| The same, and the child had left the parent's nodes | At first only the child's mapped nodes made the clone, so the last copy was still purged. Now each of the parent's replicas makes it, in the write that gives the zones up. Where the map does not name it, it departs like any replica, but only after it has been set aside. |

Setting aside was chosen since it has an alert, never fills the disk, and needs no new message. The two other ways were not built. A clone that stays as a replica could be adopted by `viewq recover`, but links need both ends,
and the child's nodes have no reason to link to it; nor would it learn that the child lives, and so go. Holding the purge back would change what a logged entry does.
The price is that an operator carries the copy to one of the child's nodes. That worked on six processes in two sites, with five disks lost and one old: all ten tasks came back. `ZoneMoveTest` follows the same steps.

### One run of `viewq recover`

A node starts a child only once its replica of the parent has passed the split, or its map shows that the child has served. So with two of three disks lost just at the split, the child had one replica, and the command
recovered the parent and then said to start more nodes. All three were running. A child without data was left for a second run on purpose.

Both kinds are now postponed. Once the parent serves, the command waits up to 30 s for the hand-over, and plans those children, with a table and a confirmation of their own. That round starts nothing empty, even with `--start-empty`,
since the last copy may just have been set aside. Listing the child in the first table was the other way, but nobody can then say which log it will go on from. The closing advice now comes from a fresh survey.

## The pause

All runs are `viewq bench --scenario zone-move --servers 3 --groups 2 --zones 4 --skew 2 --payload 40 --rate 7200 --devices 4000`, with the three nodes on one disk. The zone has 70% of the load and of `--backlog`.
The first two rows are single runs without TLS, beside other work.

| build | machine | the zone's tasks | the move | the fork | its longest wait | others' p99, times normal |
|---|---|---|---|---|---|---|
| Copy at up to 256 MiB/s | Load 140 | 5.06 million, 1.1 GB | 9 s | 269 to 286 ms | 467 ms | 5.8 |
| Copy at 32 MiB/s, and checkpoint the parent while the copy is level | Load 75 | 1.69 million | 14 s | 126 to 157 ms | 378 ms | 2.7 |
| The same | Quiet | 5.06 million | 36 s | | 285 ms | 1.8 |

The two changes were not timed apart, and the loads differed. The checkpoints leave the fork little to write back and to flush. The slower pace is meant to leave the disk to the log's syncs.

The goal of 100 ms is missed. The child's first view follows the fork by 20 to 60 ms. The rest of the wait was not traced: it includes the sync of `founded.toml`, the sweeps of `Rerouter`, cold caches and the backlog.
To take the flush out of the pause, the child would have to start before its store is durable, and start-up would have to fork it again from the parent's log. Not tried.

## What testing found

- A child went by its first ancestor's answer to a new site, and gave up zones that had tasks. `OwnerChecker` caught it within 60 seeds.
- A child's sequencer can be ready before its first view is stable, since it inherits a founded view and a running clock. A trace showed that. It now reports the founding only after that view, because replicas stop forking then.
- The backup of a lost child passed its scenarios, and still failed on real nodes, twice. `viewq recover` started the child empty in the same run as its parent, and now leaves it for a later round.
  And a node that started with the new map asked whether to await the fork before its parent ran. In the scenario its map had been old.
- `CatchUpChecker` took a voter that started its child late for a new incarnation, which must not lag once it is ready. Inherited incarnations now date from the split.
- The scenarios strike each of three nodes, at each of nine steps, with a crash, a power cut, a wipe, an old disk, a blocked apply thread and an absence beyond the log. None failed, nor did 1,500 fresh seeds with splits, sites and levels.
- A later seed found a node that had missed two splits in a row. It started the grandchild while the child still awaited its fork, and so inherited no vote. One wiped disk then stopped that group. A child now waits until such a parent runs.
- Twelve planted bugs are caught. Two survived at first. In one scenario the old sequencer was still in office and admitted the empty replica anyway. In the others the simulated store flushed too soon, or by luck as its process died.

## Limits

- The simulator forks a `MemoryStore`. `Mirrors` itself is covered by `RocksStoreTest` and by runs on real processes.
- A fork without a copy holds up that node's checkpoints, and in the end its other groups' writes. On a full disk it waits for room. That needs a restart or a forced split, and a child that has yet to serve; or a recovery to before a split.
- A recovered parent cannot tell whether a child on other nodes lives, so it sets a backup aside in either case. `viewq recover` does not fetch it from there.
