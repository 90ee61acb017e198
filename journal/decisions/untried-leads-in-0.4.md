# Leads that nobody has tried in 0.4.0

Topic: Testing

Models that tested or mended 0.4.0 suspected these from reading the code. None has been shown on purpose.

## Replicas and tokens

- A throw in the directory's replicated part, which only compares versions, would halt its node.
- At level 1, a limited token's reservation against moves was not tried across restarts or snapshots.
- Group numbers may collide after a recovery that forgets over 255 groups. So may that of a split that was called off.
- Updates on full disks were not tried on large ones, or after an upgrade from 0.3.0.
- `Evidence.isIdleSince` compares wall times, so a clock that is set back may misjudge a replaced disk. The deadlines of `backup`, `status` and `cluster found` use that clock too.
- `replace` and `remove` cannot free a restored group that has not begun and whose founder is dead.
- Not tried: damaged logs on a majority, clocks that jump under expiring tokens, and a stopped replica during a split. The sources of RocksDB, Netty and the JDK were not read against what the code assumes.

## Clients and Workers

- A replayed opening of a superseded session lists its successor's later claims in `held`. Workers renew first, but a plain loop over them would move. That was seen once.
- After a restore, an older process that opens first may move beside a successor that is cut off. [Fixed in 0.6.0](../bugs/older-worker-beside-a-hidden-spare.md).
- Children of `fork` inherit the SIGTERM handler of `examples/robot.py`, so `terminate()` would not stop them. [Fixed in 0.6.0](../bugs/example-robots-children-ignored-sigterm.md).

## Seen once

- At a load of 130, three superseded Workers that woke after a restore had not failed 30 s later. In a later try, they failed after 0.3 s.
- `recover` recovered everything but exited with 4, since the node that it asked was being removed. Five tries did not repeat that.
- The `backup` of 0.3.0 failed at level 2 with "too many backups under way". By the code, it would hold a good backup up for 30 s.
- After a forgotten site was learned back, the feed kept some of the second owner's events, with no 410.
- Two readers got a needless 410 after a restore.
- After a restart of all nodes, with two cut off from their peers, some Java clients needed 13 s.
