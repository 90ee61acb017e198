# Placing sequencers by load

Topic: The cluster

## Problem

The ring gives each node the same number of groups to sequence, but zones are skewed. A sequencer also serves its groups' Java clients, so one node can have far more work than the others, and its failure moves that work to one successor.

## Design

| question | options | choice |
|---|---|---|
| What is a group's load? | CPU time; requests at its sequencer; the rise of its position | The position. Every replica has it already, and it does not change when the role moves, so a move cannot cause the next. It leaves out reads, and counts a batch as one. |
| Who decides? | The directory, from loads in the map; one node for each ring; each busy node for its own groups | Each busy node. Loads in the map would make new versions all day, which every node saves and every client fetches. One node would have to reach a thousand. |
| How does it learn of groups that it lacks? | A field in the heartbeat; a read, whose answer has the position | A read, and only while it is busy. A quiet cluster sends nothing, and no format changes. |
| How does the role move? | A handover of its own; a new order of the group's wish | The wish. It outlasts restarts, names the successor too, and the usual handover waits until the heir is fit. It needs the directory, so a site that is cut off keeps its order. |
| What if two nodes choose one taker? | Random delays; the report names the taker's groups as its sender saw them | The second. The directory drops the later report. |
| Where is a zone's load counted? | In the replicated state; by each replica as it applies | By each replica. It is one look-up in a small map for each write, and nothing is stored. |

A role moves only if its holder's load was over 1.25 times the taker's *with* the group, in each of six periods of 30 s. The same loads can then never move it back.

## Results

On maps alone (`RoleChoiceTest`), with group *g* at 10,000 / (*g* + 10) writes a second. That is a bad case, since neighbours on the ring have the busiest groups.

| nodes, groups | busiest node | busiest after any one failure | steps | further steps in 100 periods with 30% noise |
|---|---|---|---|---|
| 5, 64 | 8,618 → 4,560 | 9,631 → 5,625 | 12 | 0 |
| 20, 256 | 8,618 → 3,170 | 8,754 → 3,629 | 190 | 2 |

On four real processes with three replicas, six zones and 3,500 operations a second, one node sequenced about 2,700 of them. One group went to an idle node within the run's six minutes, which left 1,960 on the busiest.
Nothing else moved, and all 1,348,200 answers were right. The gain in CPU or in waits has not been measured.

## What failed

- With 64 equal groups on 40 nodes, successors were changed, since some nodes have two groups and others one. That gained little, so groups of about equal load are now left alone.

## What a version costs devices

On [500 machines](../measurements/a-thousand-machines.md#a-new-map-delays-devices) each version delayed devices, and every move of a role makes two. The nodes' logs and the sites' waits in each 100 ms narrow the cause down:

| the last version | seconds | the middle site's longest wait, ms |
|---|---|---|
| Before it | 148.4 to 149.2 | 97 to 152 |
| Nine tenths of the nodes get it | 149.3 to 149.6 | 162, 235, 263 and 214 |
| After it | 149.7 to 150.5 | Falls from 200 to 148 |

- **Not the clients.** They learn of a version at their next ping, over seconds, and the delay came within 100 ms of the nodes' getting it.
- **Not discarded code.** This was the run's eightieth version, and cost as much as the three before it.
- **Probably not the CPU.** The servers were 62% busy in that second as before it, and round trips hardly rose. In the next two they were at 66 and 69%.
- **Probably the disk.** Each node replaced two files, with four syncs, on the file system of its log. A majority hides one slow replica, but not all five at once. Those machines also shared their hosts' disks.

That is an inference: one machine's disk is too quick to show it, and its other work too noisy.

A version that only moves roles now leaves the seed alone, which is there to say where groups are. Each node saves it at a moment of its own (`SaveDelay`): within a second if one of its groups has changed, and else within ten, with all the versions of that time in one write.
A node still acts only on a saved map, so the delay is no different from a slow disk. For that run's 30 versions in 10 s, a node that they did not concern would make about 6 syncs and not 120. The gain in waits has not been measured, and on [the chain](the-chain.md#what-a-burst-of-maps-costs) a burst still cost CPU and time.

Nodes that started together still give roles away in step. That stays, since their changes then share versions. Moves of replicas, revocations and the rest are saved at once, as before.

## Limits

- Only roles move. A node whose replicas are all busy applies as much as before; that needs a zone's move or more nodes.
- Adding or draining a node plans its ring anew, and the spreading begins again.
