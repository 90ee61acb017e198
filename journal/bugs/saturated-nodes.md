# Saturated nodes are taken for silent, and refuse late

Topic: Slow nodes and links

Seen in earlier runs of the bench, and looked for again by a model. So was the [stampede that never ended](../decisions/stampedes.md#a-herd-that-never-got-through).

## The runs

All had five nodes on one machine with 32 cores. Other work kept its load between 50 and 170, so the times say little about the nodes. Every answer was right.

| run | times | result |
|---|---|---|
| `viewq bench --duration 30s`, saturated, with all processes on four cores | 2 | No view change |
| `overload`, with 4,000 devices at 3,000 a second | 1 | No view change. Of 1.7 million refusals the p50 was 33 ms and the p99 330 ms, against a target of 100 |
| `stampede-one-node`, with those devices | 2 trials | All answered after 598 and 1,316 ms. One flush in each of the dead node's groups, and none elsewhere |
| 8,000 sessions retry a claim as their node is killed; then 50,000 enqueues meet another kill | 1 | All answered in 3.4 and 6.4 s |
| Three minutes of short-lived tasks on one node | 1 | Files and memory stayed level |

So the endless stampede did not come again, but the busy machine allowed no run with all 40,000 devices. Nor did a false suspicion change a view. Late refusals did come again.

## At full size

These had a machine with 32 cores to themselves; their own load average was 26 to 35. Three of each were just before the [bound on decoding](burst-of-batches.md), and three with it.

| run | times | result |
|---|---|---|
| `viewq bench --scenario stampede-one-node --devices 40000 --trials 1 --duration 2s --warmup 15s --rest 0s` | 6, each on a new cluster | All answered after 2,630, 1,606 and 1,622 ms; then 1,677, 1,270 and 1,285. Others' p99 was 87 to 191 ms. One flush in each of the dead node's groups, and none elsewhere |
| `overload`, [as in the manual](../measurements/measured-failover.md#overload-waves-and-stampedes) | 6 | No view change, and no unknown outcome. A refusal's p99 was 1.8 to 5.2 s |

On a shared machine at a load average of about 100, the 8,000 retries and the 50,000 enqueues passed twice more, in 2.6 to 2.7 s and 5.3 to 6.0 s, and the short-lived tasks once more.
One `overload` there, on ten cores that other work also used, had a capacity of 1,900 operations a second and no view change. It gave its trial's figures, but had not ended when it was stopped after seven minutes; that was not traced.

So neither the endless stampede nor a false suspicion repeated.

## Where a refusal's seconds go

The scenario now reports how late its producers send. That lag's p99 was 85 to 92% of a refusal's, in three runs of three.
The machine was nearly 90% busy, and no thread of a producer got over a fifth of a core, nor any client thread of a node over half of one.
All sockets together mostly held 2 to 20 MiB unread, and at moments up to 144 MiB, which is the nodes' part. A device's p99 of 0.7 to 0.9 s is not excused by the producers.
Nothing was found to fix in the node, short of more cores.

## Why two of them stay open

A node whose threads wait 200 ms for a core sends no heartbeat, and [earlier runs](../decisions/overload.md#view-changes) traced their view changes to such stalls. Until it runs again, nothing tells it
from a frozen one, which must be replaced within 300 ms. A longer timeout only trades the one for the other.
`PauseScenariosTest.aSequencerThatIsStarvedForAMomentKeepsItsRole` shows it, and is expected to fail.

A refusal needs a core too, in the node and in the bench's producers.
No test but a timed one could show that, so the `overload` scenario's missed target stands for it.
