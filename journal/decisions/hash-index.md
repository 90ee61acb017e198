# Finding a task by its id

Topic: Tasks and storage

## The problem

[Runs](runs.md) store tasks in claim order, but a cancellation, an update, a look-up and every new id still start from an id. The first version kept a RocksDB row
for each task, from its id to its run. That row was inserted, deleted, and compacted a dozen times each way. With 6 million tasks it was most of the 6.3 µs of compaction that an
operation cost a follower, and a new id was looked for in two large tables, so a bulk load was a quarter slower than in 0.1.0.
Finished tasks had the same cost waiting for the second day: 860 million rows with random keys.

## The options

| option | verdict |
|---|---|
| A RocksDB row for each id, in levels | Built (06f29e3). The figures are in [runs.md](runs.md#layouts). |
| The same in tiers | Built. A third of the writes, but a full merge needs the index's size again in free space. |
| A log-structured merge of our own, whose pages are rows | **Chosen.** An entry is 7 bytes and costs tens of nanoseconds each time it is merged. Write-backs, crashes, snapshots, backups and the simulator need nothing new, since it is only rows. |
| The same in files of our own, mapped into memory | Not built. It would merge off the apply thread, but needs its own crash recovery, transfer and accounting of space. A page fault in Java code also holds up a safepoint, and so every thread. |
| A tree of buffers that spill to their children by hash | Not built. Even hashes make all siblings spill at once. |

## The design

| question | choice | why not otherwise |
|---|---|---|
| What is stored? | 40 bits of a salted hash, and a block's number | The block has the id, so a collision only costs a read. Without a secret salt, a client could put a million ids in one page. |
| How is an entry deleted? | It is not. A merge leaves it out once its block is gone | Deletions would double the entries. A merge asks about millions of runs a second, so there is a bitmap of the live ones. |
| Who merges? | The apply thread: 4,096 entries of each merge under way, for every 512 that are added | The state machine owns no thread, and a merge that has got so far is then part of the same atomic write as all else. |
| One index or two? | One for runs and one for finished tasks | A cancellation would otherwise pass the filters of four times as many entries. |
| Where are the filters? | In one cache for the node, but for the small segments' | A group's own cache is a few MiB, and the busiest group's filters are 54 MB. Only the node that sends a group's enqueues needs them. |

Having no deletions has a price: one key can collect entries. A client could requeue one task for ever, cancel and reopen one id, or use one lock again and again, and each look-up would
then read ever more blocks. The first answer (1bc3d81) was a rule for each case: three runs a task, none for a lock that a run has had, and a row for a reopened task. A reviewing model found two more cases within
minutes. One was an id that returns after `keep_finished`, whose look-up took 2,671 reads after 2,000 lives. So the rules are gone, and the index defends itself: when it writes more than 8 entries with one hash,
it reads their blocks and keeps those that still have the key. With a limit of 2, a wave of 100,000 that was cancelled and reopened three times made one cancellation read
3,244 blocks. That can still happen after nine times, and is about what one entry may read anyway.

The same review found that a drained backlog's entries stayed for good, since only additions drove merges. It also found that a lock with 60 tasks in one run made an entry do 60 times the work that its
budget counted, which took 104 MB. A run now has at most 8 tasks of one lock.
And the hash was first the row cache's own, seeded with the salt. That has pairs of 16 bytes that collide under half of all salts, so it is now PolymurHash, which has a proof.

## Only the sender looks

The sender of an enqueue already said at which ticket its ids were free. It now says the same of each lock. The others test that against a small filter of what has been created since,
which is wrong once in a hundred times, and always once a bulk load has more in flight than it reaches back. Both cases used to mean a full look-up on every replica, with cold filters.
Each segment now knows its last ticket, so the look-up ends at the first that is older than the sender's word.

## What did not help

| idea | result |
|---|---|
| Runs for small backlogs too, which would have removed a threshold | A follower took 11.2 and 12.7 µs an operation against 10.5 and 10.5, side by side on a busy machine. |
| Runs for queues of two tasks or more | With 100,000 queues of 15 tasks nearly every run had one task, and a follower wrote 495 bytes an operation against 289 in 0.1.0. The threshold is now 64. |
| `multiGet` for the ids that might still have rows, which were two fifths of a sender's time in a bulk load | Written and dropped unrun, for the second time: the Java binding reports a damaged block as a missing key. Large batches now go into runs from their first task, so a fresh load leaves few rows to pass. |
