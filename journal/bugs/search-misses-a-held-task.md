# A search misses a held task

Topic: The API

The spellings were found by a model testing the commands, and the moving lease by one reading the code.

## How it showed

`viewq holder` said "None found" of a held lock that was typed with a Turkish İ, a variation selector or a minus sign. A search by an inexact name also missed a task whose lease was shortened between two pages.

## Cause

Lower-casing İ leaves a combining dot, and the classes of invisible characters and dashes were only Unicode's categories. Pages follow the ends of the leases, so a shorter lease can move behind the cursor.

## Fix

Names are folded without that dot, and with wider classes. They also match if they differ only by dashes, except between digits, where bins `1-12` and `11-2` must stay apart.

Pages now follow [an index by token](../decisions/listing-of-moving-leases.md), which a lease cannot move.

## Tests

`NameSearchTest`.
