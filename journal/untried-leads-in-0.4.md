# Leads that nobody has tried in 0.4.0

Models that tested or mended 0.4.0 suspected these from reading the code. None has been shown on purpose.

## Replicas and tokens

- A throw in the directory's replicated part, which only compares versions, would halt its node.
- At level 1, a limited token's reservation against moves was not tried across restarts or snapshots.
- Group numbers may collide after a recovery that forgets over 255 groups. So may that of a split that was called off.
- Updates on full disks were not tried on large ones, or after an upgrade from 0.3.0.

## Clients and Workers

- A Java device whose wall clock is set back while it sleeps may miss that its lease has lapsed.
- A handler's child of `fork` keeps the waiting claim's socket open, so a dead Worker may take a task.
- A zone that goes to a new site after its sessions have expired may get lower generations, so a Worker that wakes could end its successor.

## Seen once

- At a load of 130, three superseded Workers that woke after a restore had not failed 30 s later.
- After a forgotten site was learned back, the feed kept some of the second owner's events, with no 410.
- Two readers got a needless 410 after a restore.
- After a restart of all nodes, with two cut off from their peers, some Java clients needed 13 s.
