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

## Limits

- Only roles move. A node whose replicas are all busy applies as much as before; that needs a zone's move or more nodes.
- Adding or draining a node plans its ring anew, and the spreading begins again.
