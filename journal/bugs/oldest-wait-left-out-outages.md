# A queue's oldest wait left out outages and restores

Topic: Halts and the task board

Found by a model testing the command line.

After all nodes had been down, a task that once had a delay showed a wait without that time. The end of a delay is stored only in group time, which stands still then.
`WallClock` now keeps the offsets from before the last 16 such breaks, and merges the shortest. They are at the end of the ledger, where 0.3.0 ignores them. Only reads use them, so they need no level.

After a restore every wait was 0 until the first write, since the group had forgotten the time. Such a group now asks for a timer message at once.

`OldestWaitTest` shows both.
