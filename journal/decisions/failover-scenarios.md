# Scenarios for untidy failures

Topic: Replication and failover

## Problem

The bench gave one figure for a trial, its longest wait. When a first failover rose from about 370 to 580 ms, that could not say whether the fault or the node's return was to blame, and the
suspects that were listed all belonged to the fault. Nothing measured a node that answers badly, Python devices under load, or the feed beside a fleet.

## Fault and return

`Outage` gives each operation to the phase in which it was due, and the progress line names the slowest one: its verb, its group and when it was due. That settled the question in one run.
At full size on a calm host, the fault cost 96 to 142 ms in ten trials, and the return 74 to 1,569, mostly for claims of the busiest group.

The first suspect had been the client with one connection, which dials only after five hedge delays. A trace of every slow call's copies cleared it. At a third of the full load, three trials cost 81, 67 and 64 ms at the fault
and 33, 25 and 41 at the return, and none of the plain operations that took over 70 ms had used a new connection.

## Faults without `netem`

The kernels of our virtual machines lack it, and a bench must not touch its host's network. So these scenarios start the command again in a private namespace, as the fault runs do.

| fault | how | not chosen |
|---|---|---|
| Distance | Policy routing sends the node's packets through a TUN interface, and two threads give them back later | A TCP proxy acknowledges at once, which hides what distance does to windows and handshakes |
| Loss | `nft` drops a tenth, in each direction | |
| A slow link | `htb` holds what the node sends to half of what it sent in the ten seconds before | A fixed rate would be no fault for a small fleet, and an outage for a large one |
| A tenth of the CPU | SIGSTOP for 90 ms in each 100 | A cgroup needs root. Signals now go through `kill(2)`, since starting a shell for each would lengthen the 10 ms |

Distance, loss and the slow link apply to clients' packets too. Earlier experiments slowed only the links between nodes, and so missed that [devices stayed with the slow node](client-failover.md#a-node-that-has-lost-its-role).

## Python devices

The Python client and the HTTP recipe run as ten devices each in the busiest group, beside the Java fleet. The recipe is the manual's own code, given TLS and a token from outside. A copy of it in Java would
have allowed thousands of devices, but would have measured the copy. This replaces `acceptance/waits.py`, which measured an idle cluster and left out the return.

## Targets

| scenario | before | now | why |
|---|---|---|---|
| `silent` | 300; 500 | 120; 250 | Early takeover |
| `killed` | 75; 200 | 120; 250 | One aim for any failure. The old one was never met through a return at full size |
| `sigterm`, `rolling-restart` | Worst 50 | 80; 200 | The same |
| Double faults | Worst 1,000 | 400; 700 | |
| Stampedes | Others' p99 50 | 100, and no takeover from a healthy node | |
| `flush-backlog` | 1 s from the kill | 0.5 s from the freeze before it | The role now moves during the freeze |
| `steady` | One takeover in each group, in an hour | One in all, in twenty minutes | One wrong doubt moves a dozen groups, and passed |
| `pauses` | No member removed | Also at most two view changes in a group for one pause, and one takeover in all from nodes that were not paused | Roles could have gone round for ever |

A group lists only its last hundred views, so `pauses` is judged after each pause.

## First runs

These are small fleets on a machine that other work kept busy, often at a load of 60 to 130 on 32 cores. They show that the scenarios work, and none is the measurement that a target asks for.

| scenario | devices | result |
|---|---|---|
| `silent-python` | 1,000 | The client 74 and 68 ms; the recipe 125 and 67 |
| `successor-killed` | 2,000 | 595 and 150 ms, both killed before their view |
| `stampede-one-node` | 16,000, of which 3,200 bolt | **All answered after 2.5 s, and others' p99 125 ms**; no takeover. One trial |
| `flush-backlog` | 4,000 | 5,000 answered 162 ms after the freeze, with one flush |
| `distant` | 2,000 | 48 ms in the first 5 s, and 19 from then |
| `slow-link` | 2,000 | 2,857 ms, and 47 from then. In an earlier run, before links were judged by comparison, its groups were not handed back within two minutes |
| `slow-disk` | 2,000 | 96 ms, and 264 from then. **p99 was 13 times normal**; the cause is not traced |
| `steady-apart`, for 10 s | 2,000 | No view change; p99 50 ms |
| `acceptance/gaps.py`, 1 and 8 s | 10 | At most 176 ms for Java, and 142 for Python |

`flush-backlog` kills 150 ms after the freeze and only then looks for answers, so it cannot show less than that. Since early takeover, part of its backlog may be sent after the flush. It was [redesigned](slow-nodes-under-load.md#a-backlog-that-is-really-in-flight).

## The feed under load

`feed` times a probe's enqueue to its event, since an event's own time is good only to 50 ms. It then reads from the oldest event with the default page. On an idle cluster, pages of 1,000 [gave under 100,000 a second](events.md) and pages of 10,000
about 240,000, because each page costs up to three rounds of barriers in every group. So the default for all zones is now 10,000. Sparing the later rounds their barriers would help small pages too, and was not built.

At a third of the `floor` load, on that busy machine, three trials read 102,000, 62,000 and 108,000 events a second. The waiting reader's p99 was 55, 40 and 30 ms. The reader parses each page before it asks for the next.

## The feed in fault runs

The checker's model predicts every write's events exactly: their order, position, kind, queue, attempt, holder and writer. No client sees a timer, so for the end of a lease it checks less: that the task was held, that no
lease ends twice, and that each end which an answer showed is there. Three readers of each zone must also agree in every field. Comparing readers alone would have been simpler, but they all read one store, and would agree on an event
that was never written. The first run, with 11 faults and 88,983 events read, found nothing. `FeedsTest` loses, repeats and swaps each event of a story in turn.

## The feed at full load

Three runs of `feed` at `8b6b0acd`, on a quiet machine with a million tasks, missed both targets. One reader got 84,596, 90,215 and 94,239 events a second.
A waiting reader had an event after 166, 252 and 145 ms at p99, and 45 to 52 at p50.
