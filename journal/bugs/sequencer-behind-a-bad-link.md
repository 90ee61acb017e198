# A sequencer behind a bad link was never replaced

Topic: Slow nodes and links

Found by a model reviewing the fix for [slow links](../decisions/slow-links.md), which had caused it.

## How it showed

Five nodes took 170 enqueues of 4 KB a second. Then only the sequencer's link went bad, in ways that let its heartbeats pass.
Each figure is one run on real nodes, with `nft` and `tc` on loopback.

| fault | the build 6ff92d9 | with the bug | now |
|---|---|---|---|
| Its packets over 1,400 bytes are dropped | replaced in 1.5 s | no answer for all 30 s | 1.7 s |
| Such packets to it are dropped | 1.4 s | over 10 s | 1.6 s |
| It is killed, and its heir has that fault | 0.9 s | 7 s | 1.2 s |
| It can send 1 Mbit/s, small packets first | 2 s, and again after each hand-back | 71 answers in 30 s | about 6 s, once |
| It can receive 1 Mbit/s, likewise | 2.6 s | not measured | under 10 s |
| It can send 4 Mbit/s, likewise | not replaced, a fifth of the answers | not measured | under 10 s |

## Cause

No wait counted the time in which a link was behind. A link that carried nothing was behind too: it was reset after 2 s,
and the first small frame on the new one began each wait again. And a link that did move was excused for ever.

## Fix

- A link from which nothing has come for 300 ms is *stuck*, and that time counts. It is forgiven if the same link moves again.
- `LinkWatch` gives up a sequencer whose round trips keep taking over half a second. With a whole second, the last two faults went unnoticed or nearly so. The followers decide that too, since a handover would wait in the same queue.
- The replicas remember whom they gave up. It gets no hand-back, and takes the last turn as a candidate. Before, the fault came back with each hand-back.
- A request that was passed on had the same endless excuse behind bulk. It now has a minute.

| option | verdict |
|---|---|
| Compare the sequencer's links with those between followers | Those are idle, and so look healthy on any network |
| A least bandwidth | No figure suits every site |
| A fixed limit on the excuse | A message that takes longer changes views without end, as at first |
| A limit that grows fourfold with each sequencer that it has replaced | Chosen |

## Cost

On a network that is slow for all, [below 256 KiB a second on each link](busy-link-taken-for-bad.md), a message that takes over 5 s costs one failover, and one of over 20 s two. A mended node waits five minutes for its groups, unless it is restarted.

## Tests

`SlowLinkScenariosTest`, `SilenceTest`, `MeshTest.aLinkThatStopsAmidAFrameIsStuck` and `ErrandTest`.
