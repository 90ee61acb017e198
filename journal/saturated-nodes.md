# Saturated nodes are taken for silent, and refuse late

Seen in earlier runs of the bench, and looked for again by a model. So was the [stampede that never ended](stampedes.md#a-herd-that-never-got-through).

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

## Why two of them stay open

A node whose threads wait 200 ms for a core sends no heartbeat, and [earlier runs](overload.md#view-changes) traced their view changes to such stalls. Until it runs again, nothing tells it
from a frozen one, which must be replaced within 300 ms. A longer timeout only trades the one for the other.
`PauseScenariosTest.aSequencerThatIsStarvedForAMomentKeepsItsRole` shows it, and is expected to fail.

A refusal needs a core too, in the node and in the bench's producers. How the 330 ms divide between them was not traced.
No test but a timed one could show that, so the `overload` scenario's missed target stands for it.
