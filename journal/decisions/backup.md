# Backup and restore

Topic: The cluster

## Where the state enters the new cluster

| option | verdict |
|---|---|
| Copy a node's data directory | It holds the old identity, rosters and sessions, and only that node's groups. |
| Enqueue the tasks again through the API | Loses attempts, holders, finished ids and counts. |
| Multicast the rows into a running cluster | Needs new kinds of operation, a half-restored state that must refuse requests, and a shift of every deadline to the new group's time. Not built. |
| Write one replica of each group, and let state transfer spread it | A fifth of the work, but one forgotten directory would silently found a fifth of the groups empty. |
| Write every replica before its first start | Chosen. The protocol gains one cause of a view, and one more reason to begin an era. |

The seed is at index 1, not 0. At 0, a replica without the state would replay the log onto nothing.

## Tokens

The old cluster went on giving out tokens after the backup, and the same backup may be restored twice. So a restored
group's first flush begins a dated era, as a recovery does, which puts new tokens above all of those.

A token in the backup cannot collide, but its holder may have given the task back since. Releasing such tasks would
give a pallet that may be on a fork to a second device. They keep their holders and get new tokens instead, so a
device has to open a session and look. That is done offline, where the cache can be written back between tasks.

## Pausing

One flag for the group would also cover queues that are created later, but a site is checked zone by zone, and the
flag would need a new operation addressed to a group. Each queue is paused instead, and marked, so that `viewq resume`
leaves alone those that an operator had stopped.

## Cost

With 3.2 million tasks of 200 random hexadecimal digits in 16 groups, on 12 cores that were about five times
oversubscribed, one run each: a backup of 389 MiB took 35 s, 23 CPU-s and 253 MiB of memory in the command. Restoring
three nodes took 22 s. Results are left out of a backup, since no session survives.
