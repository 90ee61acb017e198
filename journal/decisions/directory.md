# The directory

Topic: The cluster

Nodes had to come and go under load, and the same design had to hold 1,000 of them. Until then placement was a
function of the number of nodes, and every node computed it from its configuration.

## What the group replicates

| option | verdict |
|---|---|
| Commands, with the planner run at delivery | Not built. Two versions of the planner would diverge during an upgrade, and planning would run on the thread that delivers. |
| A register of whole maps, where the first of each version wins | Chosen. A map of 1,000 nodes and 640 groups packs into 21 KB, and versions are spaced 100 ms apart. |

The register accepts any higher version, not just the next. A directory that has lost its disks therefore goes on
from the newest map that a node has cached, with no code for that case. Every change is idempotent, so a replica
answers a proposal when applying it would change nothing, and need not track which of its messages survived a flush.

## Placement

Keeping the ring bounds a node's neighbours by construction. The question was how to give groups their homes after
a change. The table counts replicas moved, with five to a group. "Least" is what the new nodes end up holding.

| change | groups | the formula of a new cluster, run again | keep homes, level, match by overlap | least |
|---|---|---|---|---|
| 5 to 10 | 64 | 160 | 160 | 160 |
| 10 to 11 | 64 | 37 | 41 | 29 |
| 100 to 101 | 640 | 310 | 55 | 31 |
| 1,000 to 1,001 | 640 | 300 | 2 | 2 |
| 1,000 to 1,005, in five racks | 640 | 1,611 | 18 | 15 |

The formula is as good for small clusters, but shifts half of a large one's groups by one node. Levelling stays
within twice the least in these cases, and took under 50 ms for 1,000 nodes.

Racks cost evenness. With exactly five, every group needs a node of each, so a node that leaves passes all its
groups to the next of its rack. Removing one of 100 left nodes with 25 to 55 replicas, for 66 moves. Swapping a few
neighbours on the ring near the busiest node made that 27 to 45, for 78 moves. Reordering the whole ring is dearer:
after adding one node to each rack it took 228 more moves, to get from 24 to 37 down to 30 to 31. So a change reorders
the ring only if that costs at most a quarter more, and `rebalance` does so whenever it is more even.

## Spreading the map

These were weighed by counting, not measured.

| option | verdict |
|---|---|
| Every node asks the directory | 1,000 connections on five nodes, all at once after a power cut. |
| Versions ride on heartbeats | A ring of 1,000 with four neighbours each way is 125 hops across, and a node without groups has no neighbours. |
| A tree with 8 children to a node | Chosen: three hops, and nine links on a node. Proposals go up the same links. |

Clients use the map request as their ping, which would have sent tens of kilobytes each time in a large cluster.
They now name the version that they have.

## Growing under load

`viewq bench --scenario grow` ran all ten nodes and the driver on twelve cores that other work kept five to eight
times oversubscribed. The waits therefore show mostly that no fixed timeout lies on the path. No run had a failover.

| groups | operations a second | compiler | longest wait while growing, ms | while shrinking, ms |
|---|---|---|---|---|
| 64 | 1,000 | both tiers | 2,159 | |
| 64 | 500 | both tiers | 956 | |
| 32 | 500 | both tiers | 1,771 and 2,204 | 565 |
| 16 | 500 | the first tier only | 265 and 424 | 156 |

The likely cause of the long waits is five new JVMs compiling on cores that were already short, but that was not isolated.

## What went wrong

- A timer that waited for a lost data link outlived the neighbour's entry. When the same node became a neighbour
  again within half a second, the timer suspected it, and nothing ever cleared that. A move stalled for 17 s, until
  the sequencer changed. The timer now checks its entry, and links outlast their use by three seconds.
- `viewq cluster remove` waited for ever, because it polled the node that it had just removed, whose map stops there.
  It now asks the nodes in turn.
