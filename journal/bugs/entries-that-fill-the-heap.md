# Entries that fill the heap

Topic: Overload and memory

Found by a model testing the task board.

## How it showed

Five claims of 1,000 tasks in one entry ended all three replicas with `OutOfMemoryError` at 720 MiB, and again at every restart. Names had 200 bytes,
and each task had index pages of its own.

## Cause

Changed rows could not leave the heap before the entry's end, and the entry's budget only guessed at how many there would be: one unit for a claimed task, which
can change four pages of 30 KB, and nothing for `cancel`, `update`, `release`, `requeue` or a lapsed lease. Indexing up to 8,192 fresh claims, at a read or a write-back, had no
bound either. [Two earlier fixes](../decisions/bounded-entries.md) had each improved the guess.

## Fix

| option | verdict |
|---|---|
| Charge more | It is another guess, and cannot apply to entries that are already logged. |
| Checkpoints between an entry's messages | One message of 0.1.0 can be too large by itself. |
| Write rows aside, and move them in at the end | Every read would have to look in two places, and the move needs a recovery of its own. |
| **Write rows in place, with undo records** | Chosen. It goes by the weight of the rows, whatever changed them, and no answer depends on it. |

Every loop that can touch many rows calls `HeapRoom.make`, which spills through the `UndoLog`. The deletion of a large payload is not spilled, as its record would be a copy of the payload.
A task's weight now includes its names, and listing a worker's tasks or searching trims the cache as it goes.

The budget still decides how long an entry takes, so from version 5 on it charges a claimed task for long names. The five claims then take five entries.

Each earlier build was made to log its killer entry and die of it, on three nodes. This one then started on that data with the same heap, and had the right counts. Each is one run, on 32 cores with a load average near 100.

| logged by | entry | heap, MiB | served after, s |
|---|---|---|---|
| 0.1.0 | One claim behind 384,000 lanes | 600 | 42 |
| The build 6ff92d9 | The five claims | 720 | 20 |

## Cost

A spilled row is read once more and written twice, and its record takes disk until the next compaction. While the five claims were replayed, a store of 435 MiB was seen at
1.3 GiB, and at 421 MiB afterwards. That run killed all nodes six times, 5 to 11 s after their start, and they then had the right counts. Only entries that overrun the cache by 6 MiB pay that.
The format of the tasks is 10, so that no earlier build opens a store with undo records.

## Tests

`HeapRoomTest` measures the unwritten rows during an entry of each verb and each log version, with and without spills, and crashes after writes of a spill and of its undoing.
Half of `ModelTest`'s seeds, and half of the simulator's processes, spill as soon as the cache is full.
