# Metrics of queues, from one node each

Topic: Tools

**The problem.** Prometheus saw overdue and dead tasks by group, but no queue's depth or wait. Nothing could alert on a queue that nobody works off.

## Options

Only the last was built. The others were ruled out by reasoning, not measured.

| option | why not |
|---|---|
| Every replica reports its own counts | Each queue would come three or five times, and a lagging replica would give old figures. |
| A gauge for each queue, kept as entries are applied | It costs every operation something, and keeps all queues in memory. |
| A timer fills a cache | It works while nobody scrapes, and one cache cannot serve tokens of different zones without hiding their queues behind the bound. |
| Reuse the search across zones | It asks one group after another, so a stalled group hides all later ones, and distant sites' round trips add up. |
| **A scrape reads the groups that its node sequences, all at once** | Chosen. It uses the groups' ordinary reads, and costs nothing between scrapes. |

**The bound** is 2,000 queues a node, which is 12,000 series. Filling it in the order of the answers would report other queues at each scrape, and Prometheus would store them all.
So `QueueCensus` reads in rounds that share the remaining room equally. `viewq_queue_metrics_incomplete` tells of a cut.

**Tokens.** `/metrics` used to name no zone, so concurrent scrapes shared one page. Now only tokens with the same zone prefix do.

## Measured

Three nodes on loopback, 4 groups, about 7,200 queues, on 32 cores at a load of about 85. Three scrapes of each node:

| case | time | size |
|---|---|---|
| 2,000 queues | 108 to 158 ms; the first 295 and 416 ms | 0.8 MB |
| 1,352 queues | 92 and 94 ms; the first 318 ms | 0.55 MB |
| Just after the quorum was lost | 1,008 ms once, then 7 ms, with the node's other metrics whole | |

**Open.** Over the bound, the queues that are reported are the first in each group's order, not the deepest. Idle queues use up room too.
