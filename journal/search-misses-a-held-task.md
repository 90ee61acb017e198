# A search misses a held task

The spellings were found by a model testing the commands, and the moving lease by one reading the code.

## How it showed

`viewq holder` said "None found" of a held lock that was typed with a Turkish İ, a variation selector or a minus sign. A search by an inexact name also missed a task whose lease was shortened between two pages.

## Cause

Lower-casing İ leaves a combining dot, and the classes of invisible characters and dashes were only Unicode's categories. Pages follow the ends of the leases, so a shorter lease can move behind the cursor.

## Fix

Names are folded without that dot, and with wider classes. They also match if they differ only by dashes, except between digits, where bins `1-12` and `11-2` must stay apart.

A task whose lease has been shortened is also in an index by token, which a search reads after the queue's leases. It is thus either met in the first pass or waiting in the second.
An index of all held tasks by token would have cost every claim, and needed a migration.

## Cost

A third index entry for each shortened lease, and a bit in the task's row. Such a task may be on two pages, as the manual allows.

## Tests

`NameSearchTest`.

## Still open: a lock that passes to another task

Found by a model testing the clients. Between two pages, a robot completes with `next`, and so takes the same lock in a queue that the search has passed. A search by an inexact name then finds neither task.
With 3,000 held tasks and 30 such steps a second, 70 of 747 searches missed. The exact lock or worker was never missed.

Only the index of all held tasks by token would close it, since a new claim would then always be ahead of the cursor. That needs a migration, and was not built.
`NameSearchTest.aLockIsFoundThoughItsHolderGoesOnInAnotherQueue` is expected to fail.
