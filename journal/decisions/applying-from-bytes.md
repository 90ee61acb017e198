# Writes are applied from the log's bytes

Topic: Speed and overload

## The problem

Every replica decoded each write into a dozen objects, hashed its session's name, built records for its result and its events, and then encoded those. Only the replica that answers needs any of that as objects.
It was the largest part of applying, 7.9 of 20 µs for five nodes, and most of the 2,370 bytes that a follower allocated for an operation.

The formats could not change, since 0.5.0 runs beside 0.4.0 and their digests must agree.

## How it was measured

A follower in `scripts/bench-apply` replays a log that the old build has written, and must reach its digests.

Times on a shared EPYC host are poor. One process swung between 2.0 and 4.5 µs from second to second, while a loop of arithmetic beside it varied by a third. I first blamed the compiler, then page faults, but neither matched the swings.
Applying waits for memory, and a core has 512 KiB of its own and shares the rest. So I compared the tenth percentile of stretches of 30,000 operations, and the bytes allocated, which repeat to 1%.
A switch was measured by flipping it every few passes within one process, which resolves 1%.

The table's runs had the heap in [huge pages](huge-pages.md), as a node has. The script itself does not, which costs the warehouse's shape about 15%.

## Each change's own gain

The plain shape, unless it says otherwise. Each is the best of two or three runs, beside the commit before it.

| change | µs an operation | bytes allocated |
|---|---|---|
| Results are written as bytes while the write is applied (`ResultWriter`) | 2.53 to 2.56: none | 2,365 to 2,255 |
| Cursors over the log, sessions by number, and events copied from the task. These share their names' type, and were not timed apart | 2.78 to 1.92 | 2,144 to 1,029 |
| `Command` and `Enqueuing` are kept, and milestones' links are written in place | 1.92 to 2.07: none | 1,029 to 944 |
| `Lookahead` loads an entry's sessions first | 6% less; 5% in the warehouse's shape | The same |
| It loads their held tasks too | 2% less; 1% | The same |
| Cursors for `requeue` and `extend`, with `-Drenewals=3`. One run | 2.17 to 1.95 | 1,090 to 726 |

The second row begins higher than the first ends. In between, tasks had come to keep their names as bytes, which the old decoder made from strings.

## All together

These include the changes to rows, tasks and the dispatcher that were made at the same time. Each is a follower's whole CPU time in µs, store and collector included, with the old and the new build in turn. The aim was half, and under 900 bytes.

| runs | shape | before | after | bytes allocated |
|---|---|---|---|---|
| The script, on a host with no other work, before the last few changes | Plain | 4.6, 4.7, 4.8 | 3.3, 4.4, 4.3 | 2,380 to 896 |
| | Warehouse | 11.0, 12.3, 12.4 | 9.2, 9.7, 9.6 | 3,160 to 1,420 |
| The script, on two cores of an overloaded host | Plain | 6.4, 6.7, 7.3 | 5.3, 5.6, 5.9 | 2,370 to 895 |
| | Warehouse | 15.8, 15.9, 16.1 | 12.1, 15.3, 15.4 | 3,150 to 1,375 |
| With huge pages, on the same cores at a calmer time | Plain | 4.8, 5.2, 5.2 | 2.9, 3.6 | The same |

So the time's aim was missed: the medians give 0.8 to 0.95 by the script, and the plain shape 0.6 to 0.7 with a node's huge pages on a calmer host. My guess is that the gain shrinks when neighbours empty the shared cache, since an operation touches as many rows as before.

## Decisions

**A command is checked whole, and then read again.** A malformed message must be skipped by every replica before it has changed anything. The first pass keeps offsets, so only an enqueue's tasks are read twice.

**The cursors live for one entry.** One set for each group would pin its last entry, which can have megabytes. One for each message would allocate about 200 bytes, by my count.

**Rare verbs stay Protobuf.** That is how the log has them, and parsing one is small beside finding a task in a backlog. I had counted `requeue` and `extend` among those, but holders send them all the time.
Their cursors take any unknown field for malformed. That is safe only because every sender refuses such fields, and a new field needs a new version of the log.

**A session is found by the number in its name**, in a second table over the cached rows, which the cache's hooks keep. The key's bytes are still compared, so no other spelling or zone finds it.
At first a session pointed at a shared prefix and compared that. It read four lines of memory in place of one, and needed an argument about leading zeros.

**Waiting claims are kept by that number too.** Every write is looked up among them, and would otherwise have its session's name decoded for that alone.

**A claim's result is written in its extended form**, and cut back at the end if no task needed that. Only tasks from before 0.3.0 do not, and the digest depends on the form.

**`Lookahead` stands in for a prefetch instruction**, which Java lacks. It gains nothing where entries have one message, as most have at 30,000 a second, and is skipped there.

## Reading events

CPU nanoseconds for an event of the warehouse's shape, in pages of 1,000, as the best of six passes.

| | page from the store | then Protobuf | or JSON |
|---|---|---|---|
| Before | 810 | 350 | 680 |
| Shared names are decoded only when needed, and no record stands between the block and the message | 770 | 360 | 705 |
| JSON's names and kinds are encoded once | 760 | 350 | 510 |
| Jackson's own buffer | 710 | 360 | 490 |

That is 1.25 times as fast over HTTP and 1.1 natively. The aim was 1.5. A quarter of a page's time is Protobuf's `getSerializedSize`, and a fifth is reading and unpacking blocks.
Eight bounds on memory use that size, so I did not replace it with an estimate. Going further needed [events that stay bytes](events-as-bytes.md) until the client's thread, also while a feed merges groups.

## What did not work, or was left

| idea | result |
|---|---|
| `Lookahead` also loads the filter's word for a new id | 3% in the plain shape, and none in the warehouse's. It needs a second hash of each key, so it was not kept |
| The compiler's usual limits on inlining | 2.04 µs against 2.15, in one run. They [double the compiler's work](saturation.md) |
| The compiler's usual traps | 1.84 µs against 2.05, in one run. They bring [slow failovers](what-a-failover-leaves.md) back |
| Smaller results at level 3 | Not built. Of 69 stored bytes an operation, 43 are the claimed payload, which a replay must have after the task is gone. Perhaps 8 could go |

The profile is now flat, with no method above 5%. In the warehouse's shape, a fifth of the time and an eighth of the allocation are cancels and updates of tasks that have finished, each of which reads a block from the store.
Of the bytes allocated, about 200 are the benchmark's own, for reading its log.
